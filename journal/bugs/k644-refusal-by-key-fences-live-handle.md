# K644: a working handle returned `ErrFenced` for a request id that had been refused by key

State: fixed

**Found** by a model, as a tester of the fix of K550. A trim by key got `ErrCursorRequired`, which advises a handle. With the same id, the current handle returned `ErrFenced`, and then worked again.

**Cause.** The refusal by key is logged under the live token, and every logged refusal was answered as fenced.

**Fix.** A second entry marks that refusal, and a current handle then gets the first error again, with the advice to use a new id. The status stays within the node, so no format changes.

**Rejected.** `ErrRequestIDReused` says that the earlier call has run.

**Cost.** One more entry in the request log for each such refusal and live token.

**Tests.** `TestRequestIDThatWasRefusedByKeyDoesNotFenceHandle`, `TestRefusedRepeatByKeyOfTrimStopsDelayedFirstAttempt`.
