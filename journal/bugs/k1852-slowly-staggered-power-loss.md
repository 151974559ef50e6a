# K1852: after a slowly staggered power loss, one absent node keeps the cluster down

State: open

- **Found by** a model, as a tester of the fix of [K1558](k1558-staggered-power-loss.md).
- **Symptom.** Nine nodes lose power 6 s apart, and all but the last start again. There is no leader until the ninth starts. Nothing is lost. Intervals of 0.7 to 3 s pass.
- **Cause.** `keepsFourth` needs two departures in the last 10 s. With fewer, the coordinators shrink to three, which restart only together ([K235](k235-three-coordinators-await-declaration.md)). By the code, drains that are over about 3 s apart likewise end in sets of two ([K1850](k1850-staggered-shutdown-leaves-set-of-two.md)).
- **Rejected.** A longer window only moves the limit, and raises the cost of K1558: five nodes already lose their leader at the third of three crashes 3 s apart, which v0.5.0 survived.
- **Test.** `TestClusterRecoversFromSlowlyStaggeredPowerLossWithoutOneNode` is the expected failure.
