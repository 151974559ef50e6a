# Two fault tests that failed once, at a load average of 258

Both were faults of the tests.

**`TestGracePeriodsOutlastOutageOfAllNodes/kill`** got `FENCED (takeover)` for a conditional acquire. The test repeated an acquire without `ATTEMPT` after any retryable error, so an attempt with an unknown outcome could fence its own retry (H5).
The nodes' logs of that run show timeouts of these keys, but omit most failures. Eight runs with random pauses of single nodes did not repeat it. Pausing three of five nodes during the acquires did at once: `UNKNOWN`, and then the same error.
That is now `TestSessionsContinueAfterUnknownOutcomes`. The tests raise the attempt number only after an unknown outcome, so they still fail if a refused attempt commits.

**`TestLostDisksAfterFullOutage`** got no verdict for one key in two minutes. The history is linearizable. Porcupine ordered four overlapping writes wrongly, which showed only after ten writes with unknown outcomes, and tried every permutation of those before it went back.
A second search keeps such writes in the model's state, and drops a state that differs from another only by having used more of them. It decides that history in under a second.
It does not replace the first, because each of its later steps visits every record that the unused writes can produce. The two alternate with growing timeouts, and `TestSearchesAgreeOnRandomHistories` compares their verdicts.
