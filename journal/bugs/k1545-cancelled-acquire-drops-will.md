# K1545: a cancelled Python acquire ends the device's session without a will

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The earlier session is lost, nobody holds the record, and no will follows.
- **Cause.** The acquire went on even if it had not been sent, and its session was then released.
- **Fix.** A cancelled acquire starts no further attempt. If one in progress succeeds, its handle is detached, so its will follows the grace period unless the device returns. Node.js cannot cancel an acquire.
- **Cost.** That will is the cancelled acquire's own, since the node has delivered its token.
- **Test.** `test_acquire_that_is_cancelled_in_progress_causes_will` and `test_acquire_that_is_cancelled_before_its_turn_is_not_sent`.
