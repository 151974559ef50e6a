# K770. A restarted owner counts the outage of another partition

State: open

**Found by** a model, as a tester of the fix of K702. With nine nodes and 2,200 timed ids a second on one record, two unrelated nodes paused for 1.5 s. A third restarted and acquired the record, which then refused every id for 21 s (2 of 2 runs). The error is retryable, and nothing is lost.

**Cause, from the code.** A new process learns from the leader only the end of the latest outage of any partition, and applies it to all. It so keeps expired ids (O20) until the log is full.

**No fix was tried.** The leader could send that time for each partition. Forgetting an id too early would apply a write twice.

**Test.** `TestRestartedNodeIgnoresOutageOfOtherPartition`, an expected failure.
