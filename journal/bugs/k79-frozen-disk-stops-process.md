# K79: a frozen disk stopped the whole process of a log holder

State: fixed

- **Found by:** a model, by review.
- **Symptom:** while its file system was frozen, a node answered nothing, was expelled and lost its handles.
- **Cause:** it submitted the holder log's writes with `RawSyscall`, which keeps the goroutine's processor. The kernel begins a write within `io_submit`, and a lightly loaded node has one processor.
- **Fix:** every submission uses `Syscall`. The other raw calls read a clock, set a timer or use a descriptor that does not block.
- **Cost:** the scheduler's bookkeeping for one system call in each sync, which was not measured.
- **Test:** `TestBlockedSubmissionLeavesProcessorToOtherGoroutines`.
