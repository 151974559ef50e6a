# K1613: `roamkv status` says that a healthy v0.4.0 cluster tolerates no failure

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** It prints "the loss of one more node can lose acknowledged writes", and `--json` prints 0. An upgraded node of the same cluster says that the data survives any one.
- **Cause.** v0.4.0 sends no `tolerated_failures`, and `addSummary` takes the missing field as 0.
- **Fix.** The client decodes a missing field as -1, which the row calls not reported.
- **Test.** `TestStatusOfPreviousReleaseClaimsNoRedundancy`.
