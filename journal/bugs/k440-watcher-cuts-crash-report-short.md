# K440: the exit watcher cuts a crash report short

State: fixed

- **Found by:** a model, which traced why a test had been changed to accept `SIGSEGV`.
- **Symptom:** in 3 of 900 crashes on loaded cores, the dump of the goroutines ended early, and the process died of `SIGSEGV` instead of `SIGABRT`.
- **Cause:** the watcher exited as soon as it had reported the crash. That woke the goroutine that waits for it, and all three dumps ended inside that goroutine's stack. The runtime does not stop a goroutine from leaving a system call while it prints its stack.
- **Fix:** after a crash, the watcher stays until the node's process has ended. None of 3,600 crashes on the same cores then showed it.
- **Guessed wrong:** that any running goroutine causes it. A small program with busy goroutines never showed it in 500 crashes.
- **Limit:** another long system call could still return at that moment. The process then ends too, and is restarted.
- **Tests:** `TestWatcherReportsEveryKindOfExitAndEnds`, and `TestCrashIsNotTakenForInvalidConfiguration`, which requires `SIGABRT` again.
