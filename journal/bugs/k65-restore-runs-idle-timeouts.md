# K65. A restore ran idle timeouts before any client could connect

State: fixed.

**Found by** a model, as a tester: 400 to 1,400 of 2,000 held sessions were gone after a restore that exited with 0.

**Cause.** A restored record has no token, so its idle timeout started at its write. Only tokens had their periods restarted after an outage.

**Fix.** The map records when the restore ended (M10, format 5). An owner starts no idle timeout before that, and lets none pass while the restore lasts. Writing the records with stopped timeouts was rejected, since a second pass over all of them would have had to start those.

**Cost.** One more write for each restored record with an idle timeout, at its first use or its old deadline.

**Tests.** `TestIdleTimeoutsStartAtEndOfRestore`.
