# K39: a takeover is reported up to 10 s late

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** a takeover succeeds, and its node crashes before both its report and its first write. The old handle cannot write, but ends up to 10 s later.
- **Cause:** the resume waits, because the new token may still be withdrawn (H22).
- **Tried:** [not waiting](failed-acquires.md#what-failed) let a pause of half a second fence the real holder.
- **Test:** `TestTakeoverIsReportedPromptlyAfterCrashOfNewHolder`, an expected failure.

## Working nodes reported isolation

This half is fixed. It [showed](isolation.md#large-clusters) at a load average of 150, while the cluster had no leader.

- **Cause:** a reply that arrived after its round of 1 s was discarded. So with slower replies, a node that heard most members counted all as silent.
- **Fix:** a reply counts when it arrives. A node that is cut off gets none, so it says so as early as before. The run of 130 nodes was not repeated.
- **Test:** `TestLateRepliesOfMostMembersEndIsolation`.
