# K98: `drain` stops the only running copy

State: open

- **Found by:** a model, as a tester.
- **Symptom:** after a crash of two voters, `drain` accepts the third, which exits at `drain_timeout`.
- **Cause:** `checkDrain` counts successors, and does not ask whether the node's partitions or logs can be copied.
- **Tried:** no fix has been built.
- **Test:** `TestDrainRefusesLastRunningCopy`, an expected failure.
