# K1558: after a staggered power loss, one absent node keeps the cluster down

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Nine nodes in three zones lose power 1.5 s apart, and all but the last start again. There is no leader, and every read fails until the ninth starts. The same happens with 18 nodes, and with SIGTERM 1 s apart.
- **Cause.** `planCoordinatorChange` removes each dead coordinator after 0.5 s, and even running ones as the members shrink. Six become three, which restart only together ([K235](k235-three-coordinators-await-declaration.md)).
- **Proposed fix,** untried. Keep five coordinators for some minutes after expulsions.
- **Test.** `TestClusterRecoversFromStaggeredPowerLossWithoutOneNode` is the expected failure.
