# K101: the status says that a lost partition will recover

State: open

- **Found by:** a model, as a tester.
- **Symptom:** empty nodes start under the three voters' names, and their disks are declared lost. The status says to wait, and never mentions a backup.
- **Cause:** `listWaiting` skips lost sources and partitions that have next voters, so `chooseAdvice` is never reached.
- **Tried:** since the fix of K42, a warning advises a backup. The problem above it still says that the partitions will recover.
- **Test:** `TestStatusPromisesNoRecoveryOnceAllDisksAreLost`, an expected failure.
