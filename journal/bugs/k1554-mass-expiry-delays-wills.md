# K1554: a mass expiry delays unrelated wills, and detachments delay expiries

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A million keys reach one deadline, and a node with a grace period of 5 s crashes. Its wills come after a median of 22 to 33 s; with 1.5 million keys, some take over 75 s. After the crash of a node with 200,000 handles, unrelated expiries reach the feed up to 33 s late. Under `SET … EX 2` at 80% of the write capacity, the backlog of expired values grows without bound.
- **Cause.** `Voter.advanceExpiry` hints at all due keys of one partition before the next. Wills, detachments and deadlines share that round and the window of hints, which passed at most 30,000 keys a second.
- **Proposed fix,** untried. Give headers with a holder their own round, and slow down writes with a deadline while expiry is behind.
- **Test.** `TestMassExpiryDoesNotDelayWill` is the expected failure. No test shows the late expiries or the growing backlog.
