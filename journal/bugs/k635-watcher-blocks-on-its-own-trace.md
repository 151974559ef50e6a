# K635: the exit watcher blocked on its own runtime trace

State: fixed

**Found** by a model, by looking for the kind of K647. With `GODEBUG=schedtrace=5,scheddetail=1`, the watcher wrote 195 KB a second to its node, and was blocked in such a write 2 s after the node had stopped.

**Cause.** The watcher inherited `GODEBUG`. Its standard error is a pipe to the node, which keeps the text in memory until the watcher ends. A starved node does not read it, so the watcher could not report the starvation.

**Fix.** The watcher gets `GODEBUG` without the trace settings. It keeps the others, which include those of TLS.

**Cost.** None.

**Test.** `TestWatcherInheritsNoRuntimeTrace`.
