# K821: a deleted key with `ONEXPIRY` is never purged

State: fixed

**Found by** a model, in a review of the manual, which said that such a key "uses a little memory".

**Cause.** The request outlasts the token and the contents, and the tombstone had no deadline, in case the key got new contents that expire. Every device that was deleted instead of expiring left one permanently.

**Fix.** A record without contents or a live token remembers the request for 10 minutes after its last write, like its generation.
A tombstone that an earlier release stored gets that deadline at its next read or write.

**Test.** `TestRequestForExpiryEventKeepsNoTombstoneIndefinitely`.
