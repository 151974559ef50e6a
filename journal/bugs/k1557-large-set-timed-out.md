# K1557: one large write on a single node timed out

State: open

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** `TestLargestRecordsAndSmallerLimits` failed so once in CI, and 0106985d raised its timeout to 2 minutes. Five other raced tests failed once: `TestDrainAwaitsThirdCopiesAfterStopOfAnotherNode`, `TestAdviceForLostZoneRestoresWrites`, `TestClusterOfTwoZonesCanStopEachNode`, `TestWrongWallClockEndsNoSessionOrLock` and `TestDeparturesAtOutdatedNodeOmitEarlierOnes`.
- **Cause.** Not traced: the logs have no stack dump and no assertion. Slow page faults and false expulsions are guesses; a lost wake-up would look the same.
- **Test.** None. None of these failures has repeated.
