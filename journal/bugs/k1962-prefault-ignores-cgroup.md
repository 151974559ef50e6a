# K1962: the heap is prefaulted up to a cgroup's limit

State: fixed

- **Found by** a model, as a tester of the prefaulting. No release has it.
- **Symptom.** An application with 260 MiB of live heap that allocated blocks of 5 MB peaked at 562 MiB instead of 522. In a container with a limit between those, the kernel would kill it. That was inferred from the code, and not run in a cgroup.
- **Cause.** The prefaulting stopped only near `GOMEMLIMIT`, which many containers do not set.
- **Fix.** It also stops within 128 MiB of the cgroup's limit or the host's memory.
- **Test.** `TestLimitIsLeastOfAvailableMemoryAndRuntimeLimit`.
