# K36: demotions can come later than stated

State: open

- **Found by:** the simulator, which a model ran.
- **Symptom:** seed 295 of `TestRandomPairsOfLastingFaults` at c9479ee took 5.7 s, against the stated 5 s. A round trip near 675 ms is under-measured, as the test shows. A lasting overload suspends demotions (D4).
- **Cause:** each change of members gives the slow node other observers. The window of pings spans [only 675 ms](health.md#limits).
- **Tried:** no fix has been built. That seed has no scripted test yet.
- **Test:** `TestRoundTripNearWindowIsMeasured`, an expected failure.
