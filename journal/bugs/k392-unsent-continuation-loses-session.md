# K392: a continuation that never leaves its node does not restart the grace period

State: fixed

**Found** by a model, as the rest of K9. A conditional acquire arrives in time, but times out in its node's queue or on its links. Another node then ends the session and publishes its event.

**Why no fix exists.** Until the deadline, the owner receives the same messages as if the client had never returned, and in that case the event is due. Asking every member first would let one slow or cut-off node
delay all events, and that node is the one with the evidence. A later report cannot take an event back. The client gets a retryable error, and can continue through another node within the period.

The crash of 200 nodes that ended 84 sessions was not repeated.

**Fix of what can be fixed.** An isolated node (N9) now fails its acquires at once, including those in progress when it notices. They used to wait for their timeout, which could use up the grace period.
The client thus learns within 3 s of the cut that it needs another node. The rest holds for any system, so the manual states it as an assumption: a continuation counts only when it reaches the cluster.

**Test.** `TestIsolatedNodeFailsAcquiresAtOnce` replaces the expected failure, which asserted the impossible rest.
