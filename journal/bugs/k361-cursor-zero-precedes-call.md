# K361: the cursor 0 at a node that had been paused reported earlier departures

State: fixed

**Found** by a model, as a tester. `ROAM.DEPARTURES 0` reported that a member had exited, although it had been back for seconds. `Node.Departures` did the same.

**Cause.** Both took the epoch of the node's own map as the present, even if the node had no contact with its cluster.

**Fix** (N10). Such a cursor first waits for contact. The removals up to then may precede or follow the call, so they become one gap. Omitting them silently would hide the later ones.

**Limit.** Contact means a recent grant, so the map can still be a lease behind.

**Cost.** The first reply can exceed its timeout by about 3 s, until the node has rejoined or is isolated.

**Tests.** `TestDeparturesAtOutdatedNodeOmitEarlierOnes`, `TestCursorZeroAtOutdatedNodeOmitsEarlierDepartures`.
