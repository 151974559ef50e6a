# K32: a crash hangs if standard error is blocked

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** with a full pipe as standard error, a fatal signal or a panic does not end the process.
- **Cause:** the Go runtime writes the traceback itself, with a blocking write.
- **Tried:** `O_NONBLOCK` [was rejected](process-environment.md), because other processes share the flag. A liveness probe ends the hang.
- **Test:** `TestCrashExitsWithBlockedLogDestination`, an expected failure.
