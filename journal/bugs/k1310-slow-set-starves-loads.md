# K1310: after a power loss, one slow set held up the loads of all

State: fixed

- **Found by** a power cut of 24 dense nodes ([the measurements](../measurements/cold-loads.md)).
- **Symptom.** Nothing was lost, but devices resumed at about 2,000 a second for each node, and half never did.
- **Cause.** Each load read the value on every restarted voter. Loads whose slots had expired were unbounded, and were retransmitted although their reads were only queued. Until they expired, they held the slots of the other sets' loads.
- **Fix.** A load reads one value (R22). Each replica set has a window of loads, and those that wait for it give up the owner's slots (B18).
- **Result.** The fleet still needs minutes after a power cut, at about 3,000 loads a second for each node.
- **Cost.** A load without a sole source takes one more round trip.
- **Tests.** `simulator.TestSlowSetDelaysNoOtherAfterPowerLoss`, `replication.TestLoadAfterRestartReadsOneValue`, `replication.TestWaitingLoadsAreNotSentOrRetransmitted`.
