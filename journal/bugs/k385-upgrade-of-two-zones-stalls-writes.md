# K385. The upgrade of a cluster of two zones timed out writes

State: fixed

**Found by** a model, as a tester: while another node restarted, writes at upgraded nodes failed after 5 s, without any fault.

**Cause.** A leader of an earlier release shrinks a drained voter's partitions onto one zone, and upgraded owners found no quorum there. The fix of K42 caused it.

**Fix.** `Map.GetQuorumZoneRule` lets voters that are all in one zone commit before format 5, as earlier releases do. Voters in two zones still need both, and a leader of this release plans none in one, in any format.

**Rejected.** Ending the waiver when the last earlier node leaves. Its partitions may still be in one zone, and their writes would wait for a whole copy.

**Cost.** Until the format is raised, K42 remains possible under an earlier leader. It already was for the writes of earlier owners.

**Test.** `TestVotersInOneZoneCommitUntilFormatIsRaised`. `TestWriteWaitsWhileVotersAreInOneOfSeveralZones` and the simulator's check of the members' zones now apply to format 5.
