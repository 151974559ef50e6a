# K637: an upgraded examples/gateway acknowledged a resend with a wrong count

State: fixed

**Found** by a model, by review of the fix of [K570](k570-gateway-forgets-id-of-earlier-version.md). A message got `ACK 2`, and its resend `ACK 1`, after the resend of one that an earlier version had counted. The stored count was right.

**Cause.** The gateway derived a message's count from its position in the queue of ids. That assumes one entry for each increment, but an earlier version increments without an entry, and K570's fix adds an entry without an increment.

**Fix.** Each entry holds the count of its `ACK`. No release has stored such entries.

**Cost.** A few bytes for each id.

**Limit.** A message that an earlier version has counted gets the count at its first resend, since its own is not stored.

**Test.** `TestResendsAreAcknowledgedWithTheirCountsBesideEarlierVersion`.
