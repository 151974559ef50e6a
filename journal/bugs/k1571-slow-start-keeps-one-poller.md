# K1571: after a slow start, `roamkv serve` keeps one poller

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A node that needs over 0.3 s to open its data directory never adds pollers under load. The cost was not measured. The benchmarks set `GOMAXPROCS`, and so hide it.
- **Cause.** `serve` starts `ScaleProcessors` before the node, which lowers `GOMAXPROCS` during the replay. `transport.startPollers` then reads it once. By the code, so do the compaction workers and the handshake scheduler.
- **Fix.** `daemon.Run` starts the scaler once the node has started. A start thus uses all processors, whatever its load.
- **Test.** `TestProcessorsAreNotScaledDuringSlowStart`.
