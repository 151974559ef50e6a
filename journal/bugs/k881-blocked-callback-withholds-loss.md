# K881: a blocked `OnChange` withheld `OnLost`

State: fixed

**Found** by a model, in a design review. The manual said never to write to a socket in `OnChange`, which was a caveat in place of a fix: a device that had stopped reading kept its replaced connection for ever.

**Cause.** Both callbacks of a handle ran on one goroutine, so that they never overlapped.

| Option | Result |
|---|---|
| Run `OnLost` at once, on a goroutine of its own | Every program that relies on the released order gets a data race at each takeover that meets a notice |
| Cancel a context of `OnChange` | A socket's write ignores it, and the signature changes |
| **Wait for 500 ms, and then run beside it** | A callback that does not block keeps the order, since the operations of an ended handle fail at once |

**Cost.** One timer for each loss that meets a running callback.

**Test.** `TestCallbacksMergeAndBlockedOneDelaysLossBriefly`.
