# K1558: after a staggered power loss, one absent node keeps the cluster down

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Nine nodes in three zones lose power 1.5 s apart, and all but the last start again. There is no leader, and every read fails until the ninth starts. The same happens with 18 nodes, and with SIGTERM 1 s apart.
- **Cause.** `planCoordinatorChange` removes each dead coordinator after 0.5 s, and even running ones as the members shrink. Six become three, which restart only together ([K235](k235-three-coordinators-await-declaration.md)).
- **Fix (M17).** The leader keeps four coordinators while two or more nodes are absent that left in the last 10 s. It thus stops with three nodes left, so the last replica sets have three members too.
- **Wrong guess.** The peak member count seemed to show such failures without a timer. But it falls as soon as the copies are replaced, which took under a second on processes.
- **Rejected.** Keeping five for some minutes would leave a cluster degraded for that long after any two failures.
- **Cost.** If two failures leave three running coordinators and no successor, a third within 10 s now stops the leader.
- **Test.** `TestClusterRecoversFromStaggeredPowerLossWithoutOneNode`.
