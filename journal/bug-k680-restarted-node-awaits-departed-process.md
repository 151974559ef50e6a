# K680. For 5 s after its start, a node awaits a process that has left

State: open

**Found by** a model, as a tester of the fix of [K533](bug-k533-drain-leaves-token-undecided.md). After a roll, a stale acquire got `TRYAGAIN` on a node that had just restarted, and `FENCED` on the others. 54dce99 refuses at once, because it lacks the fix of K8.

**Cause.** A process knows only the departures that it has seen, and counts any other absence from its own start (H15). The record's token is provisional, so the node waits in case its process is only paused (H22).

**Why it stays.** The map says neither why nor when a process left. Not waiting would fence a connected holder after a pause (K8), which is worse than a retryable error. Asking other members for their departures was not tried.

**Test.** `TestRestartedNodeKnowsOfEarlierDeparture`, an expected failure.
