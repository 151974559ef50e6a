# K226: one node's setting raised a size limit from `roamkv init`

State: fixed

**Found** by a model, as a tester. After `init --max-record-bytes 64KiB`, a node with `max_record_bytes = "1MiB"` raised the limit of the whole cluster.

**Cause.** `init` took the two flags as the deprecated settings of its node, so the limits were inherited and not configured (M11).

**Fix.** As flags of `init`, they are cluster settings. From a file or the environment they remain the node's. It has no cost.

**Test.** `TestNodeRaisesNoLimitThatInitHasSet`.
