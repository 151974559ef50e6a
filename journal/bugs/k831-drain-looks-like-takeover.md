# K831: a drain had the error of a takeover

State: fixed

**Found** by a model, in a trial of the manual. After SIGTERM, writes under 200 tokens got "token N is not current on this node", although `IFTOKEN` continued all of them.

**Cause.** A request names a token, and the node forgot why its handle had ended.

**Fix.** A draining process keeps the tokens that it has ended. Their error is `FENCED drained: ...`, and in Go matches both `ErrDrained` and `ErrFenced`.
A new prefix was rejected, because a program that tests for `FENCED` would keep its device on a dead handle.

**Cost.** One map entry for each ended handle, until the process exits.

**Test.** `TestErrorTellsDrainFromTakeover`.
