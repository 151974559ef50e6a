# K102: after a pause, `release` denies that handles exist

State: open

- **Found by:** a model, as a tester.
- **Symptom:** 15 s after a pause of a node with 10,000 idle handles, 17 of 20 releases found no handle, and those handles then wrote.
- **Cause:** `handleHolderQuery` reports only current handles. Idle ones stay unverified until the sweep reaches them, at 100 a second.
- **Tried:** no fix has been built.
- **Test:** `TestReleaseFindsIdleHandleAfterPause`, an expected failure.
