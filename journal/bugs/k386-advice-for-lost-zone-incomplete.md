# K386. The advised repair of a lost zone left writes down

State: fixed

**Found by** a model, as a tester: after the loss of one of two zones, the status named one of its two nodes. Writes stayed down after that declaration, and the status named no further one.

**Cause.** The warning came from `AbsentZone.LastNode`, but `GetZoneRule` also counts every absent voter whose disk is not declared lost. The fix of K42 caused it.

**Fix.** `Map.ListAbsentZoneNodes` lists every node for which a zone counts. The warning names a command for each, also before format 5. Partitions that lack only a second zone wait for exactly those nodes.

**Cost.** None.

**Test.** `TestAdviceForLostZonesRestoresWrites` follows the advice of one status in 13 layouts, two formats, two orders of failure and four ways. `TestAdviceForLostZoneRestoresWrites` does so on running nodes.
