# K95: a node in its drain delay is invisible to the guards

State: open

- **Found by:** a model, as a tester.
- **Symptom:** a second after SIGTERM to one node of three, `safe-to-stop` approves a second, and the cluster goes down. Several drains without `--force` are accepted in the same way.
- **Cause:** `Node.Drain` waits out the delay before the map marks the member, and the guards read only the map.
- **Tried:** no fix has been built.
- **Test:** `TestSafeToStopCountsNodeInDrainDelay`, an expected failure.
