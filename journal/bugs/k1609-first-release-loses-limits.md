# K1609: a direct upgrade from v0.1.0 resets the size limits

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Limits of 4 KiB and 3 MiB become 1 KiB and 1 MiB. A `GET` of a key of 2,000 bytes gets `ERR`, under a healthy status. Nothing is lost.
- **Cause.** v0.1.0 stored no limits, and the settings from which v0.2.0 adopted them are now refused.
- **Proposed fix,** untried. Let a cluster without stored limits adopt them from those settings.
- **Test.** `TestUpgradeFromFirstReleaseKeepsSizeLimits` is the expected failure.
