# K533. After a drain, a stale acquire got `TRYAGAIN` for 5 s

State: fixed

**Found by** `TestRollFromPreviousRelease`, once more after the fix of [K530](k530-stale-acquire-fails-without-fault.md), and now on an upgraded node. The logs show that the token's node had left 0.2 s earlier.

**Cause.** The fix of K8 waits 5 s for an absent process that may only be paused, and knew exits only from a watcher. Unit tests then showed two more ways:
a draining process never decided on the tokens of the handles that it had ended, and an acquire was not repeated if its node had sent a later one.

**Fix** (H18, H22). A process that has left counts as exited, since it never joins again. A draining one detaches a provisional token when its owner reports it. A postponed acquire cancels the later attempt.

**Cost.** One write for each such token. The cancelled attempt makes the record load once more.

**Tests.** `TestTimelineCountsOrderlyDepartureAsExit`, `TestDrainingProcessDecidesOnProvisionalTokenOfEndedHandle`, `TestPostponedAcquirePrecedesLaterAcquireOfItsNode`.
