# K793. A write misses its bound after two faults of links

State: open

**Found by** a model, in simulator seed 1100000353 at 738eac0. A link between two nodes and one between two zones broke at 4.9 s. A write at 12.8 s did not succeed within the 500 ms of M15. No check of safety failed, and it was not run on real processes.

**Cause.** That seed was not traced, and no fix was tried. Seed 95016528 at 4be26323 misses the same bound, after a crash and a broken link between two zones. Four nodes wrote one key over relayed paths of 25 ms.
One asked for the record to move to it, and gave up shortly before the handover arrived, which had waited for the owner's flush. It disowned the record, another node loaded it, and the second move ended after 530 ms.

**Test.** `TestWriteMeetsBoundAfterTwoBrokenLinks` replays the first seed, which no longer reaches the bug. So no test shows it at present.
