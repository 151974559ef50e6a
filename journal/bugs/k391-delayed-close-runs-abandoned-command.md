# K391: a command runs although its client has given up, if the close is delayed

State: open

**Found** by models, as the rest of K7 and K281.

**Partial fix** (H23). After a pause, the limits on reading ahead could hide a close behind unread input. The connection's acquires are now refused retryably for as long as they do.
That also refuses a live client's long pipeline of acquires, but only after a pause, and beyond 12 MiB or a quarter of the clients' memory.

Since [K572](k572-go-redis-budget-omits-pause.md), a go-redis write that has waited in a paused node for the client's `ReadTimeout` is refused, even if no close has arrived.

**Why no fix is complete.** A client that still waits, and one whose close the network or a proxy holds, have sent the node the same bytes. The first must be served.
Other commands behind over 12 MiB of input still run too: TCP delivers a close only after that input, and refusing them would fail every large pipeline that waits.
A close behind a backlog that a slow link delivers at the rate of a steady client also stays hidden ([K470](k470-read-ahead-stalls-steady-connection.md)).
An acquire with `GENERATION` or `IFTOKEN`, and a write with `ROAM.FENCED`, are safe.

**Tests.** `TestAcquiresAfterPauseAreRefusedWhileMemoryLimitHidesClose`. `TestAcquireWithDelayedCloseDoesNotFenceRetry` is expected to fail.
