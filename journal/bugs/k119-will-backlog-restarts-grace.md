# K119: a backlog of wills counts as an outage

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** of 250,000 wills, 105,234 came a whole grace period late, on an idle cluster.
- **Cause:** `isHintOverdue` takes any deadline that is 10 s old for an outage, also if the cluster's own backlog of hints made it so.
- **Fix:** an old deadline shows an outage only if the owner has seen a stall since ([K9](k9-hidden-outage-uses-up-grace.md)).
- **Rejected:** deleting the rule. Hung loads of other records can hold up both a hint and a client.
- **Cost:** a conditional acquire that overtakes a hint which is over 10 s late still continues its session. No will has been stored by then.
- **Test:** `TestBacklogOfWillsRestartsNoGracePeriod`, `TestOverdueHintShowsOutageOnlyAfterStall`.
