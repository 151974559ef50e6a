# K630: `drain` left two copies if another node had just stopped

State: fixed

**Found** by a model, as a tester. Without `--force`, the node left, and the command exited with 5 and "2 copies". It did so in each of six layouts, a second after a kill, a freeze or a SIGTERM.

**Cause.** The node waited only for the partitions that it held. The others still reserved the slot of the stopped node (R7).

**Fix.** Without `--force`, the node stays until every partition has three copies (M9). It does not wait while fewer than three members can store them, or while a partition is unavailable. The command then still exits with 5.

**Rejected.** A refusal would miss a failure during the drain.

**Cost.** Such a drain took about 5.4 s instead of 1.3 s, with few records. Beside a node that still drains, it takes up to 30 s. The wait ends before `drain_timeout` ([K661](k661-drain-times-out-awaiting-copies.md)).

**Limit.** The number of copies is that of the partitions. The drain does not wait for the flush of a crashed node's sealed log, which a tester saw remain for 0.2 s.

**Test.** `TestDrainAwaitsThirdCopiesAfterStopOfAnotherNode`.
