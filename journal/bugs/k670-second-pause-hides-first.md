# K670: after two pauses in quick succession, go-redis resent a pipeline of 4 KiB or more

State: fixed

**Found** by a model, as a tester of the fix of [K640](k640-unix-socket-budget-omits-pause.md), which caused it. With pauses of 2 s and 0.6 s, up to 10 ms apart, 124 to 187 of 200 pipelines over TCP incremented twice. No release has that regression.

**Cause.** For such a pipeline, the age of the latest pause replaced the kernel's measurement of the input's age, although that was higher.

**Fix.** The measurement is a lower bound, so the budget uses the maximum of both.

Input without a measurement needed another fix ([K574](k574-unmeasured-input-omits-earlier-pause.md)).

**Cost.** None.

**Test.** `TestBudgetOfLargePipelineIncludesPauseBeforeLatestOne`.
