# K393: seven acquires of one key whose replies are all unsent lose the fenced holder's event

State: fixed

**Found** by a model, as the rest of K280.

**Cause.** Any of the replies may still be sent, and the event of the last token that is sent must follow. So the record needs every token of the chain, and it stores a bounded number.
The eighth acquire drops the chain. By the code, so does a write under the seventh token.

**Tried,** in the tests of `ownership`:

| Change | What it broke |
|---|---|
| Keep the whole chain, so that a ninth acquire waits (H21) | That acquire did not complete while the replies were unsent (`TestUndeliveredTokensDelayNoAcquireAndAreConfirmedAfterDelivery`). A stalled connection would block the takeover by which a device escapes it |
| Drop the second token, and keep the holder's | The test below passed. But if a dropped token's reply was sent and the others were not, the fenced holder's event was published although its device had taken over. A false will is worse than a missing one |

Any bounded record has this choice: it must delay the next acquire, or forget a token whose reply may yet be sent or dropped.

**Test.** `TestLongChainOfUndeliveredTokensKeepsEventOfHolder`, expected to fail.

**Fix.** The argument assumes that the event must be that of the last token that is sent. But a token that is replaced before its reply is sent never works, so the session that has ended is the holder's.
Such a token [passes on](../design/final-acquires.md) what it has inherited, and the record stores one event for a chain of any length. The test now passes with chains of 2 to 100, on two nodes, with and without events of their own.
