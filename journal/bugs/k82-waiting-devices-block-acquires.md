# K82: devices that wait for a blocked partition block other acquires

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with two voters down and 3,500 of their devices waiting at one node, all other acquires there fail as overloaded, at 0.2 cores.
- **Cause:** loads of the blocked partition never complete, so `expireSlots` backs off to 2 s, and the backlog of `Loads` closes the `Acquires` window.
- **Fix:** work of a partition that the map shows without a quorum loses its slot at the next tick, in every window. While a log is blocked, no window backs off (B2).
- **Rejected:** holding that work back entirely. An owner with a log or a lease can still answer it.
- **Cost:** the origin cannot tell which keys wait for a blocked log, so each of their lookups still holds a slot for eight median latencies, and at least 30 ms.
- **Test:** `TestWorkOfBlockedPartitionHoldsNoSlot`, `TestBlockedLogCausesNoBackOff`, `TestWaitingDevicesBlockNoOtherAcquire`.
