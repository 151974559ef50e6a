# K940. A slow voter's substitute keeps its partitions in two zones

State: fixed

**Found by** the status that a failed run of `TestStopBesideSlowVoterIsRefusedUntilItIsReplaced` printed at 505c93cf. No release had it.
A healthy node had joined the slow voter's zone and had no replicas after 2 minutes, while all 64 partitions had two voters in one zone. The timeout of that run had another cause, in the choice of coordinators.

**Cause.** A slow voter that is alone in its zone gets a substitute from another voter's zone. That substitute never takes the slot, because the layout would lose a zone.
A healthy substitute was never chosen again, and rebalancing skips a group with a demoted node. So the partitions stayed in two zones until the slow node recovered or left, or the leader changed.

**Fix** (R20). After the reservation, such a substitute is dismissed if an unused zone has a healthy node. The next one takes the slot.
During the reservation it stays: each change adds a closed set, so a zone whose nodes return one by one would reach the four that start a full copy (R21).

**Test.** `TestJoinerOfMissingZoneReplacesSubstitute`.
