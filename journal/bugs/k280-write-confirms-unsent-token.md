# K280: a write after an acquire whose reply was never sent lost the fenced holder's event

State: fixed

**Found** by a model, as a tester of the fix of K55. A write, or a second acquire, ran between the acquire's success and the close of its connection. No event came.

**Cause.** The first write after a handle existed, and any handover, counted as proof that a caller had the token, and dropped the replaced one.

**Fix** (H21, H23). A Redis handle is undelivered until the kernel has its reply. Until then a write, a resume or another acquire on that node only makes the replacement final.
The withdrawal of a token that a later acquire has replaced passes the event on to that one.

From format 5, a handover says whether its token is undelivered, so the same holds for an acquire on another node.

**Limit.** [K393](k393-long-chain-of-unsent-acquires.md).

**Cost.** The replaced token stays in the record until the first write after the reply.

**Tests.** `TestCommandsBehindUnsentAcquireKeepEventOfHolder`, `TestUndeliveredTokenIsWithdrawnAfterResume`, `TestTwoUndeliveredTokensAreWithdrawnInEitherOrder`, `TestUndeliveredTokensOfTwoNodesAreWithdrawnInEitherOrder`.
