# K64: examples/gateway counted a truncated line

State: fixed

**Found by** a model, as a tester. A connection broke after `SEND message-10`, and the resent `message-1002` counted again.

**Cause.** `bufio.Scanner` returns an unterminated rest as a last line.

**Fix.** A split function that returns only complete lines, also for `HELLO`.

**Cost.** None.

**Tests.** `TestTruncatedLineIsIgnored`.
