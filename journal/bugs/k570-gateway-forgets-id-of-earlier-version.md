# K570: an upgraded examples/gateway counted a message twice at its second resend

State: fixed

**Found** by a model, by review of the fix of K381. A message that a gateway of 54dce99 had counted got `ACK 2` from an upgraded one, and `ACK 3` after 85 s.

**Cause.** The gateway acknowledged the message after `request id reused`, but did not store its id. The request id then expired.

**Fix.** It stores the id before it acknowledges.

**Cost.** One write for each such message.

**Limit.** If the first resend comes after the request id has expired, nothing shows that the old gateway has counted it. That is its K214.

**Test.** `TestMessageThatEarlierVersionCountedIsAcknowledged`.
