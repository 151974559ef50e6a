# K793. A write misses its bound after two faults of links

State: open

**Found by** a model, in simulator seed 1100000353 at 738eac0. A link between two nodes and one between two zones broke at 4.9 s. A write at 12.8 s did not succeed within the 500 ms of M15. No check of safety failed, and it was not run on real processes.

**Cause.** Not traced, and no fix was tried.

**Test.** `TestWriteMeetsBoundAfterTwoBrokenLinks`, an expected failure. It replays the seed, so a change of the protocol can make it pass without a fix.
