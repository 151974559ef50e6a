# K97: with a long lease, the guards trust the map

State: open

- **Found by:** a model, as a tester.
- **Symptom:** with a lease of 10 s, `safe-to-stop` approves a stop beside a frozen node that the status already names. `remove` of a running node blamed the coordinators, which the test does not cover.
- **Cause:** `checkSafeToStop` asks no remaining node. `RemovalTimeout` does not grow with the lease.
- **Tried:** no fix has been built.
- **Test:** `TestSafeToStopCountsFrozenNodeWithLongLease`, an expected failure.
