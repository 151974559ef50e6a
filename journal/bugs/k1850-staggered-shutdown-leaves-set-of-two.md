# K1850: after a staggered shutdown, one absent node kept every key unavailable

State: fixed

- **Found by** a model, as a tester of the fix of [K1558](k1558-staggered-power-loss.md).
- **Symptom.** Nine nodes got SIGTERM 1 or 2 s apart, and all but one of the last two started again. There was a leader, but all 64 partitions waited for that node, in 3 of 3 runs.
- **Cause.** A drained node stays a coordinator until it exits, so the leader outlasted the seventh drain. That opened sets of the last two nodes, which need both disks.
- **Fix (R20).** While three or more nodes are absent that left in the last 10 s, a drain does not turn a working set of three into one of two. A crash or a demotion still does.
- **Cost.** Such a drain takes up to 10 s longer.
- **Limit.** Stops that are over about 3 s apart still end in sets of two ([K1852](k1852-slowly-staggered-power-loss.md)).
- **Tests.** `TestLastOfManyDrainsKeepsSetsOfThree`, `TestDrainAfterManyDeparturesPostponesSetOfTwo` and `TestCrashAfterManyDeparturesOpensSetOfTwo`.
