# K720: after an upgrade from the first release, examples/gateway counts a resent message twice

State: fixed

**Found** by a model, as a tester. A gateway of 57e5915 answered `SEND m1` with `ACK 1`. After the upgrade, the resend got `ACK 2` (3 of 3). From d015576 it got `ACK 1`.

**Cause.** For a request id that the first release has stored, a node answers `ErrRequestIDExpired`. Since K551 the gateway then goes by the ids in the record's queue, where the old gateway stored none.

**Why ids could not fix it.** It sees the same count, empty queue and error in two histories. In one, the old gateway counted this message. In the other, it counted another message, and this one was refused, which that release also stored under the id, or failed as in K551. So each of its three possible answers is wrong in one of them:

- Counting the message is this bug.
- Acknowledging it without counting loses a message in the second history.
- Refusing it brings K551 back, and only postpones the second count until the stored id has expired (the limit of K570).

**Fix.** The protocol changed. `MESSAGE n` replaces `SEND id`, where `n` is the count that the message will have. Every released gateway stored that count, so the decision is exact for their records. The queue of ids is gone.
The argument above held only while the ids were taken as fixed.

**Test.** `TestMessageThatEarlierVersionCountedCountsOnce`.
