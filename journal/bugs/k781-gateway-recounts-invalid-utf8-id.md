# K781: after an upgrade, examples/gateway counts a resent message twice if its id is not valid UTF-8

State: fixed

**Found** by a model, as a tester of the fix of K713. A gateway of 54dce99 answered `SEND m\xe4` with `ACK 1`, and the upgraded one its resend with `ACK 2` (2 of 2).

**Cause.** The old gateway replaced each invalid byte of the request id with U+FFFD. The new one keeps the bytes.

**Why ids could not fix it.** The old gateway left the same record for `m\xe4` and for `m\xf6`. So acknowledging the resend of one without counting it would lose the other as a new message. Undoing the fix of K713 would lose such messages without any upgrade.

**Fix.** The protocol changed. `MESSAGE n` replaces `SEND id`, where `n` is the count that the message will have. Every released gateway stored that count, so the decision is exact for their records. The queue of ids is gone.
The argument above held only while the ids were taken as fixed.

**Test.** `TestMessageThatEarlierVersionCountedCountsOnce`.
