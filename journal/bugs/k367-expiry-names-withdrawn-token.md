# K367: after a withdrawal, an expiry's event had a token that no client had received

State: fixed

**Found** by a model, as a tester.

**Cause.** A withdrawn token that stays took over the replaced token's request for the event, but the event named the withdrawn one.

**Fix** (H22). The record stores which token has asked, from format 5 on.
Naming the last holder, as a loss event does, would be wrong if only the withdrawn acquire had asked. It could also repeat the id of that holder's earlier event.

**Cost.** Up to 10 bytes for each token of such a record.

**Test.** `TestExpiryEventAfterWithdrawalHasTokenOfHolder`.
