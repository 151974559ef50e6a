# K122: examples/mqtt never delivered a backlog over a slow link

State: fixed

**Found by** a model, as a tester, at 512 kbit/s with a keep-alive of 4 s.

**Cause.** The goroutine that reads packets wrote the whole window first. It read no PUBACK, so the keep-alive deadline ended the write, and nothing was trimmed.

**Fix.** Writes are buffered, and the keep-alive applies only to reads. Each acknowledged prefix is trimmed (K62).

**Cost.** A copy of the messages in flight: up to 1 MiB and one message for each client.

**Tests.** `TestPacketsAreReadWhileWriteBlocks`.
