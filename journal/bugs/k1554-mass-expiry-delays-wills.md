# K1554: a mass expiry delays unrelated wills, and detachments delay expiries

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A million keys reach one deadline, and a node with a grace period of 5 s crashes. Its wills come after a median of 22 to 33 s; with 1.5 million keys, some take over 75 s. After the crash of a node with 200,000 handles, unrelated expiries reach the feed up to 33 s late. Under `SET … EX 2` at 80% of the write capacity, the backlog of expired values grows without bound.
- **Cause.** `Voter.advanceExpiry` hinted at all due keys of one partition before it searched the next. Hints started only at ticks, 128 at a time, shared their window with detachments, and waited behind callers' requests. The owner then sent its events in order of age.
- **Fix.** H28: [cohorts that take turns, and a window that follows the rate of expiries](../design/expiry-shares.md).
- **Cost.** A voter keeps the due keys of each cohort in memory, about 4,096 of them. Steady writes with a time to live slow down to the rate at which they can be expired.
- **What remains.** Keys with the same deadline, or the same magnitude of their time to live and deadlines in the middle of a backlog, cannot be told from it.
- **Tests.** `TestMassExpiryDoesNotDelayWill`, `TestBacklogOfHintsDelaysNoOtherCohort`, `TestWindowOfHintsGrowsOnlyWhileBacklogDoes`, `TestExpiryHintWaitsForNoOtherClass`, `TestBacklogOfEventsDelaysNoOtherCohort`.
