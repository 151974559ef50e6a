# K1597: the guard against resends slows or refuses innocent pipelines

State: open

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** Such pipelines of an unnamed client fell from 76,000 or more writes a second to 7,000. For 10 s after an abandoned pipeline, an identical write of another caller on that host gets `UNKNOWN`.
- **Cause.** They are the costs of the fixes of [K1181](k1181-pause-skipped-at-known-size.md) and [K930](k930-healthy-pipeline-of-unnamed-go-redis.md). Without a request id, the node can only guess whether a pipeline is complete, and whether a write is a resend.
- **Test.** `TestWholePipelineOfPieceSizeIsNotDelayed` is the expected failure. No test marks the `UNKNOWN`.
