# Isolation and gaps

## Problem

In d015576, a node whose peer traffic was cut answered `ROAM.NOTICES` with empty successes. The failover procedure starts when that command fails, so its front end
stayed until the grace period had ended every session. `TestPythonFrontEndLeavesIsolatedNode` times out after 120 s on that commit, and now takes 5 s in all.
Likewise, a restarted node answered an old cursor of `ROAM.DEPARTURES` with an empty success.

## Options

These were compared by reasoning, except where a trial is named.

| Question | Chosen | Rejected |
|---|---|---|
| When is a node isolated? | 3 s of its own running time without a lease or answers from most members | Not being ready: in a trial, that also failed the first call after a pause. Lacking a lease: every client would fail over whenever there is no leader, although writes go on |
| The error | `TRYAGAIN`, which existing clients expect from any command | `NOLEASE` is false, since the lease works again when the node returns. A new prefix would stop existing event loops |
| The first 3 s | Waiting commands may still return empty. Their cursors lose nothing | Holding the reply would exceed the client's socket timeout after a mere pause |
| `HandleEvents` | It stays subscribed, and `IsolationChanges` tells the application | Returning an error would end the documented `go node.HandleEvents(...)` permanently |
| A gap in departures | An entry in the reply, with a new cursor | An error would leave a client that only retries at its old cursor for ever |
| Departures before a restart | The node asks the three oldest members | A history in the map makes every full map larger, for a rare question |

## Large clusters

The 3 s first grew with the cluster, like the queries that replace a leader: to 6 s at 240 members and 24 s at 1,000. A shorter grace period ended before the failover began.
Asking every member each second would be a million queries at 1,000, so a node now also asks a sample of 16.

The first version required answers from three quarters of the sample. After the loss of one of three zones only 11 of 16 answer, so an election of over 3 s would have made every client
fail over at once. A majority is enough: a sample that wrongly shows one only delays the isolation until the full round ends, as before.

With 130 nodes in one process and a lease of 1.2 s, a node that was cut off said so after 4.0 s. Cutting off all five coordinators then made 17 to 36 other nodes isolated for a few seconds, in three runs.
They were among the last to join, and presumably lacked open connections to their samples. The sample now has only homes, to which every member has reported, and in one run no node was isolated by it.
Later in that run, 13 were isolated for up to 1.6 s by a full round, with over 60 members silent. The machine had a load average of 150, and the round opens thousands of connections on it.

## Limits

A roll of all nodes erases the older history, so a cursor from before it gets a gap.
