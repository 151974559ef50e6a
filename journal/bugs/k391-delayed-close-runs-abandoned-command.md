# K391: a command runs although its client has given up, if the close is delayed

State: fixed

**Found** by models, as the rest of K7 and K281.

**Cause.** The node relied on the close to cancel an acquire. Unread input, the limits on reading ahead, a proxy or the network can all hide it, so an acquire that had waited in a paused node fenced its own retry.

**Fix** (H23, H24). Each acquire carries [a bound on its age](../design/input-age.md), and an old one is [refused if the record has been acquired since](../design/late-acquires.md). No close is needed.
The earlier argument that no fix is complete compared only the bytes of a client that waits and of one that has gone. The record tells them apart where it matters.

**Cost.** An acquire that has waited for over 200 ms gets `TRYAGAIN` if another has overtaken it.

**Impossible rest.** A command that the network delays arrives like a new one. Any write without a reply may also still be applied, as its outcome is unknown.

**Tests.** `TestAcquireWithDelayedCloseDoesNotFenceRetry`, `TestAcquiresCarryTheirAgeAfterPause`.
