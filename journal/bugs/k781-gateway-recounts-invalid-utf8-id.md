# K781: after an upgrade, examples/gateway counts a resent message twice if its id is not valid UTF-8

State: open

**Found** by a model, as a tester of the fix of K713. A gateway of 54dce99 answered `SEND m\xe4` with `ACK 1`, and the upgraded one its resend with `ACK 2` (2 of 2).

**Cause.** The old gateway replaced each invalid byte of the request id with U+FFFD. The new one keeps the bytes.

**Why the gateway cannot fix it.** The old gateway left the same record for `m\xe4` and for `m\xf6`. So acknowledging the resend of one without counting it would lose the other as a new message. Undoing the fix of K713 would lose such messages without any upgrade.

**Avoiding it.** Let devices with such ids get their ACKs before an old gateway stops.

**Test.** `TestInvalidUTF8IDThatEarlierVersionCountedCountsOnce`, an expected failure.
