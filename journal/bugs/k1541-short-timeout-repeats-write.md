# K1541: with a ReadTimeout below 0.2 s, the same node runs a resend

State: fixed

- **Found by** a model, in the history of 581ae35d, and then on processes.
- **Symptom.** With 100 ms, and ten pauses of 150 ms of the other nodes, 16 of 16 counters are too high. A fault test also skipped on a double increment after any stall.
- **Cause.** The guard ignored pipelines younger than 0.2 s, and found those in progress through an index that was up to 0.1 s old.
- **Fix.** For go-redis 9 and redis-py, a close counts at any age, and for go-redis 8 if it follows the input by 10 ms. The index is exact, and a pipeline's first write looks for a close. [K1765](k1765-resends-that-guard-cannot-see.md) has what remains. The fault test now excuses only a duration.
- **Cost.** One `poll` and an entry in a map for each guarded pipeline, which was not measured. More closes now cause the `UNKNOWN` of [K1597](k1597-guard-of-resends-misjudges.md).
- **Test.** `TestResendAfterShortestTimeoutRunsOnce`, and `TestOnlyPipelineWithUnreadRepliesIsAbandoned`, which had expected that a close after 100 ms is ignored.
