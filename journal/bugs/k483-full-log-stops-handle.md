# K483: with two voters down, a handle stopped if its first write met a full log

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** 6,250 handles of one owner kept its log near 16 MiB. The first write of a quiet handle timed out, and so did all its later calls, although the log had room again. Nothing was lost.
- **Cause:** the write went to the failed voters, and only the direct writes of dirty records were logged later.
- **Fix** (L2): while the voters may lack a quorum, the direct writes of clean records are logged too. The replication client has their copies. Each becomes its record's flush, and so needs a sync (L4). Write-backs stay direct (L12, R18).
- **Guessed wrong:** a first version recognised these writes by their lack of `NeedsSync`, which the client also sets by itself with `memory` durability.
  A second sent each write again at once, which broke B4 in 4 of 3,000 seeds of the simulator.
- **Checker:** the simulator expected a sync before every acknowledgement of a logged version. A request from before the entry can now be answered without one, and the client ignores that answer. The simulator exempts those versions, and checks instead that every later request has `NeedsSync`.
- **Limit:** [K415](k415-oversized-record-needs-voters.md).
- **Cost:** an owner with a log checks the map for blocked partitions periodically even when it has no dirty record.
- **Test:** `TestWriteThatMeetsFullLogOutlastsFailureOfVoters`.
