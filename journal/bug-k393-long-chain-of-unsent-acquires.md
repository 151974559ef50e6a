# K393: seven acquires of one key whose replies are all unsent lose the fenced holder's event

State: open

**Found** by a model, as the rest of K280.

**Cause.** Any of the replies may still be sent, and the event of the last token that is sent must follow. So the record needs every token of the chain, and it stores a bounded number.

**Why it stays.** A fix must refuse or delay the next acquire until the replies before it are sent or dropped. The first client's stalled connection could then keep every other client from taking over the key,
although a takeover is how a device escapes such a connection. Dropping a token from the middle only moves the loss to the case in which that one is sent.

**Test.** `TestLongChainOfUndeliveredTokensKeepsEventOfHolder`, expected to fail.
