# K550: a trim applied after its repeat by key had got a final error

State: fixed

**Found** by a model, as a tester of the fix of K512. The first attempt, under a token, waited in a paused node. The repeat by key got `ERR a queue cursor is required`, and then the first attempt applied.

**Cause.** The repeat looked its id up under a token that is never live, and only the refusal of a live token is logged (O15).

**Fix.** Such a repeat has a token of its own, for which the owner logs the refusal under every token that is live or could be again. The first attempt is then fenced.

**Rejected.** Answering with an unknown outcome would make a client that has simply passed a plain number retry for ever.

**Cost.** The refusal takes a write. A client that follows the error's advice and adds its token needs a new id, since the owner cannot tell that from a delayed first attempt.

**Limit.** A delayed first attempt that itself acquires the record has no token to refuse.

**Test.** `TestRefusedRepeatByKeyOfTrimStopsDelayedFirstAttempt`.
