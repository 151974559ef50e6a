# K452: a release on a draining node outside the cluster left its handle

State: fixed

**Found** by a model, from the code. `Release` failed, and the handle lasted until the drain reached it.

**Cause.** Only a release that had waited for membership ended its handle (H10), and a draining node refuses at once. `ROAM.RELEASE DETACH` had the same mistake even without a drain.

**Fix.** One function fails both kinds of request in both cases, and ends the handle.

**Test.** `TestRefusedReleaseOrDetachmentBetweenIncarnationsEndsHandle`.
