# K119: a backlog of wills counts as an outage

State: open

- **Found by:** a model, as a tester.
- **Symptom:** of 250,000 wills, 105,234 came a whole grace period late, on an idle cluster.
- **Cause:** `isHintOverdue` takes any deadline that is 10 s old for an outage, also if the cluster's own backlog of hints made it so.
- **Tried:** no fix has been built. It belongs with [K9](bug-k9-hidden-outage-uses-up-grace.md).
- **Test:** `TestBacklogOfWillsRestartsNoGracePeriod`, an expected failure.
