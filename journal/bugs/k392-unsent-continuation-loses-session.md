# K392: a continuation that never leaves its node does not restart the grace period

State: open

**Found** by a model, as the rest of K9. A conditional acquire arrives in time, but times out in its node's queue or on its links. Another node then ends the session and publishes its event.

**Why no fix exists.** Until the deadline, the owner receives the same messages as if the client had never returned, and in that case the event is due. Asking every member first would let one slow or cut-off node
delay all events, and that node is the one with the evidence. A later report cannot take an event back. The client gets a retryable error, and can continue through another node within the period.

The crash of 200 nodes that ended 84 sessions was not repeated.

**Test.** `TestContinuationThatReachesNoOtherNodeRestartsGracePeriod`, expected to fail.
