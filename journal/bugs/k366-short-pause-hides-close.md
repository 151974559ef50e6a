# K366: after a pause below 200 ms, abandoned acquires fenced their retries

State: fixed

**Found** by a model, as a tester of the fix of K7. It showed in 15 of 60 rounds, with 40,000 pipelined acquires and a pause of 150 ms.

**Cause.** The node read ahead only after a pause that it had detected, but any delay fills the receive buffer. Also, a cancellation raced with the acquires in progress, and one that won was final.

**Fix** (H23). The trigger is now the input. Before each acquire the node empties its receive buffer. If that may have been full, it goes on while the sender's backlog arrives ([K470](k470-read-ahead-stalls-steady-connection.md)).
It also asks the kernel for the close after the token's commit, before the handle exists. A retry that was sent after a visible close therefore either follows that commit, or outlasts the token's withdrawal.

**Limit.** A close that arrives later than that is [K391](k391-delayed-close-runs-abandoned-command.md). Only Linux reports the round trip.

**Cost.** A `read` and a `poll` for each acquire, and a wait of at least 2 ms for one that follows a large burst of input.

**Tests.** `TestCloseBehindFullReceiveBufferStopsAcquiresAfterUndetectedPause`, `TestAcquireThatOvertakesItsCancellationLeavesRetry`.
