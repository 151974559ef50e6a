# K39: a takeover is reported up to 10 s late

State: fixed

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** a takeover succeeds, and its node crashes before both its report and its first write. The old handle cannot write, but ends up to 10 s later.
- **Cause:** the resume waits, because the new token may still be withdrawn (H22).
- **Fixed for exits:** if the exit watcher has reported the end of that process (M13), nobody can withdraw the token. The old handle then resumes at once, and is refused at once. A node that has skipped that map does not know the reason, and waits.
- **What remains:** a new holder that falls silent, as with a lost machine or no watcher. Take two runs: in one it has returned the token and died, and in the other it is paused with an acquire that will fail. No other node can tell them apart, so ending the handle early fences the real holder in the second (K8).
- **Tried:** [not waiting](../design/failed-acquires.md#what-failed) let a pause of half a second fence the real holder. Resuming at any departure, and each second after a failure, fenced it in `TestRaceIdleTimeoutPassesJustBeforeWithdrawal`.
- **Tests:** `TestTakeoverIsReportedAtOnceAfterExitOfNewHolder`, `TestTimelineTellsExitFromSilence`. `TestTakeoverIsReportedPromptlyAfterCrashOfNewHolder` is an expected failure.

## Working nodes reported isolation

This half is fixed. It [showed](../design/isolation.md#large-clusters) at a load average of 150, while the cluster had no leader.

- **Cause:** a reply that arrived after its round of 1 s was discarded. So with slower replies, a node that heard most members counted all as silent.
- **Fix:** a reply counts when it arrives. A node that is cut off gets none, so it says so as early as before. The run of 130 nodes was not repeated.
- **Test:** `TestLateRepliesOfMostMembersEndIsolation`.

## Fix of the rest

A committed acquire is now [final](../design/final-acquires.md), so nothing waits for a withdrawal. The old handle resumes as soon as the new holder's process is absent, for any reason, and is refused at once.
`TestTakeoverIsReportedAtOnceAfterDepartureOfNewHolder` and `TestRaceReporterCrashesAfterItsCommit`, which no longer writes before the crash, replace the tests above.
