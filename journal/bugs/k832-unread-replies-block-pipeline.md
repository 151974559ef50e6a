# K832: go-redis applied a pipeline with large replies up to four times

State: fixed

**Found** by a model, on a healthy cluster. Of 12 pipelines with an `INCR`, 1,000 `GET`s and 500 `SET`s of 16,000 bytes, 10 to 12 incremented two or three times, without an error.

**Cause.** The node stopped reading at its limit of unread replies, and go-redis reads nothing until it has written the whole pipeline. Both waited for `WriteTimeout`. redis-py would wait until the node disconnected it, and then resend too.

**Fix.** If a client at the limit reads nothing and still sends, the node reads on and refuses its commands with `TRYAGAIN`. That case now ends after 1.0 s with each counter at 1 (three runs).
Reading the input ahead would let more such pipelines succeed, but it takes the memory that is short at that moment.

**Wrong guess.** The first fix took a client for blocked only if 16 KiB waited in the kernel. Over TLS the test still hung at times, since the rest of one segment can keep the receive window closed.

**Cost.** Such a pipeline fails in part. The refusals can add up to `max_output_bytes` to a connection's unread replies.

**Tests.** `TestGoRedisAppliesPipelineWithLargeRepliesOnce`, `TestClientThatWritesBeforeItReadsGetsEveryReply`.
