# K1563: a crash loop of ephemeral nodes stops scans, backups and the feed

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With four starts and crashes a second, `SCAN` gets `TRYAGAIN` repeatedly, a backup takes 26 s, and the feed lags for as long as the loop lasts. With two a second it lags by 9.6 s.
- **Cause.** `barrierRound.listLimits` also awaits the members that joined after the round began, and their sealed logs. Polls back off to 1 s, and each finds new ones.
- **Proposed fix,** untried. Await only the incarnations that could have logged a write before the round.
- **Test.** `TestScanDoesNotAwaitNodeThatJoinedLaterAndCrashed` is the expected failure.
