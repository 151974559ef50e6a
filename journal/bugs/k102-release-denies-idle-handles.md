# K102: after a pause, `release` denies that handles exist

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** 15 s after a pause of a node with 10,000 idle handles, 17 of 20 releases found no handle, and those handles then wrote.
- **Cause:** `handleHolderQuery` reports only current handles. Idle ones stay unverified until the sweep reaches them, at 100 a second.
- **Fix:** a locate that finds no current handle also asks the members that have rejoined. One with an unverified handle resumes it, and the locate's next attempt has the result (H17).
- **Guessed wrong:** resuming a handle that awaits the report of a transfer broke H20 in the simulator. The locate now waits for that report.
- **Without a handle:** while the holder's node is outside the cluster, nobody has one to report. From format 5, `release` then reads the record, and ends the live token that its owner reports. That includes a detached token in its grace period, which could resume too.
- **Cost:** such a locate takes 200 ms. Locates without a handle ask each rejoined member until its sweep has finished, and before format 5 for as long as it runs.
- **Test:** `TestLocateFindsUnverifiedHandle`, `TestLocateOmitsUnverifiedHandleOfEndedToken`, `TestReleaseFindsIdleHandleAfterPause`, `TestReleaseEndsHandleOfNodeOutsideCluster`.
