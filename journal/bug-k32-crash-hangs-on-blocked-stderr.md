# K32: a crash hangs if standard error is blocked

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** with a full pipe as standard error, a fatal signal or a panic does not end the process.
- **Cause:** the Go runtime writes the traceback itself, with a blocking write.
- **Tried:** `O_NONBLOCK` [was rejected](process-environment.md), because other processes share the flag. A liveness probe ends the hang.
- **Considered, not built:** the exit watcher cannot end the process, because the runtime writes to standard error before it writes to the crash output (`writeErrData`).
  A private non-blocking reopening does not exist for a socket, such as journald's, and would truncate long tracebacks. A kernel timer would also kill a node that was only paused.
- **Test:** `TestCrashExitsWithBlockedLogDestination`, an expected failure.
