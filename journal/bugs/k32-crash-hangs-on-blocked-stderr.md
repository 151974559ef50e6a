# K32: a crash hangs if standard error is blocked

State: fixed

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** with a full pipe as standard error, a fatal signal or a panic did not end the process.
- **Cause:** the Go runtime writes the traceback itself, with blocking writes, after it has stopped all goroutines.
- **Fix:** on Linux, unless standard error is a file, `serve` makes descriptor 2 a pipe to a child process. That copies the text on, and discards it after 5 s (K475). The log still goes directly to the original.
  The pipe has one page, so that little is lost if the child is killed with a container's first process. If the child ends, the node restores the descriptor.
- **Rejected:** `O_NONBLOCK`, because other processes share the flag. A kill by the exit watcher, because the runtime writes to standard error before it writes to the crash output, and a container's first process cannot be killed from inside.
  A private non-blocking reopening does not exist for a socket, such as journald's.
- **Cost:** one more idle process for each node, with 16 MiB resident, which includes the shared executable. In a container, the last 8 KiB of a dump can be missing.
- **Limit:** a program that embeds a node owns its standard error, and macOS has no relay.
- **Tests:** `TestCrashExitsWithBlockedLogDestination`, `TestCrashIsPrintedWithAndWithoutRelay`.
