# K925. A re-elected leader opens a set of two dead members

State: fixed

**Found by** the simulator, in seed 97025344 of 991aee72. No release had it.

**Cause.** A leader that wins the next term keeps its table of leases, whose time stands still without a quorum (M6). Two members had died 1.6 s earlier, but their renewals seemed recent, so it opened a set of those two (R20).
The set took no write. Both returned with empty disks, so the partition waited for an operator although the third disk had every write.

**Fix** (R20). Only a renewal of the present term confirms a member.

**Cost.** After a re-election, a set of two opens up to one renewal interval later.

**Test.** `TestReelectedLeaderConfirmsMembersAnew`.
