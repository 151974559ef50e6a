# K306. A coordinator's replacement ended the wait for its clock at a full restart

State: fixed

**Found by** a model that tried to break the fix of K3: six of seven nodes restarted with clocks 2 h ahead, and a coordinator with a right clock 4 s later. All 100 keys with a TTL of 1 h were deleted.

**Cause.** T6 compared the number of readings with the number of coordinators. The leader replaced the absent one within a second, and the successor's reading filled the count.

**Fix.** The leader looks for each coordinator's reading by name. That alone failed if the leader changed during the wait, since the next one knew nothing of the removed coordinator. So a leader also changes no coordinator in its first 10 s while no member has an estimate of cluster time.

**Cost.** After a full restart, a missing coordinator is replaced up to 10 s later, and a cluster with spare members now waits for its clock as long as T6 says.

**Test.** `TestReplacementDoesNotEndWaitForAbsentClock`.
