# K636: an idle node that was cut off said "the node is overloaded"

State: fixed

**Found** by a model, as a tester. With two of three nodes paused, acquires on the third timed out with that text. The class of the error was right.

**Cause.** A request that waited for congested peers (B5) got the error of one that waited for a slot.

**Fix.** It now says "the node's peers are overloaded or unreachable". Congestion does not show which of the two it is.

**Cost.** None.

**Test.** `TestErrorOfBlockedRequestNamesPeers`.
