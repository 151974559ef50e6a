# K360: an unsent acquire with `AUTORELEASE` or `LEASE` lost the fenced holder's event

State: fixed

**Found** by a model, as a tester of the fix of K280. The reply waited in the backlog when the connection closed, and the event of the token that nobody had received came instead.

**Cause.** The end of the connection or of the lease detached the token first, which dropped the replaced one. The withdrawal then had nothing to restore.

**Fix** (H23, format 5). Whatever ends a handle whose reply may be unsent, its detachment keeps the replaced tokens. Withdrawing at once was rejected, because the reply can still arrive.

**Limit.** If the connection stays open for the whole grace period, the token's own event comes, as for a client that got the reply and vanished.

**Tests.** `TestUndeliveredTokenIsWithdrawnAfterItsHandleHasEnded`, `TestUnsentAcquireWithAutoReleaseKeepsEventOfHolder`, `TestTokenThatIsDeliveredAfterItsDetachmentCanContinue`.
