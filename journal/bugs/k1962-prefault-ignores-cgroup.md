# K1962: the heap is prefaulted up to a cgroup's limit

State: fixed

- **Found by** a model, as a tester of the prefaulting. No release has it.
- **Symptom.** While an application's live heap grew to 900 MiB, its resident memory was up to 103 and 111 MiB above that, against 61 and 64 without prefaulting. The kernel could thus kill a container that is close to its limit. That was inferred from the code, and not run in a cgroup.
- **Cause.** The prefaulting stopped only near `GOMEMLIMIT`, which many containers do not set.
- **Fix.** It also stops within 128 MiB of the cgroup's limit or the host's memory.
- **Test.** `TestLimitIsLeastOfAvailableMemoryAndRuntimeLimit`.
