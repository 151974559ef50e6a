# Elections on slow disks and links, and with duplicate processes

## Slow disks

The control log was synced under membership's mutex, on the goroutine that reads the control lane. A sync therefore stopped heartbeats, votes and the
node's own renewals. On simulated time, a leader's crash was survived in 10 of 10 seeds at 175 ms a sync, and in 0 of 10 within 120 s at 200 ms.

| Option | Verdict |
|---|---|
| Let the election timeout back off to 8 times | A prototype had a leader within 6 s at up to 500 ms, but no stable cluster from 300 ms |
| Measure syncs and round trips, and scale every timeout | Not built. A pause looks like a slow disk, followers cannot measure each other, and a sync of 500 ms would still cost the lease |
| **Write in the background, with Raft's `AsyncStorageWrites`** | Chosen. Only votes and commits wait. A failed write can be retried, since nothing was sent that depends on it |

Ten seeds each at 200, 300, 700 and 1,200 ms now replace the leader and expel nobody else. At 2 s a leader is elected at once, but the replacement of the
third coordinator needs more serial syncs than fit into the harness's 30 s.

Three new processes under `strace -e inject=fdatasync,fsync:delay_exit=N`, time until all are ready, one run each:

| Sync | Before | After |
|---|---|---|
| 250 ms | No leader in 25 s | 8.3 s, one election |
| 600 ms | No leader in 25 s | 18.9 s, one election |

The first attempt showed no difference, because the logs sync through `io_submit`. The runs above also make `io_setup` fail.

Background writes have two consequences. A leader with a hung disk keeps sending heartbeats, so it now transfers its leadership when its followers are an
election timeout ahead. And a ReadIndex round can be confirmed before the leader has applied its index, so rounds now wait for that.

## Slow links

Doubling the timeout with each failed term was not enough: at round trips of 500 ms and 1 s, 2 of 10 seeds each had not replaced the leader in 30 s.
The likely cause is split votes, since the timer's random spread is shorter than the link's delay. A coordinator that grants a pre-vote now postpones
its own campaign, once a term, and all seeds pass. Refusing pre-votes of higher IDs was rejected: a candidate that cannot win would block one that can.

## Duplicate processes

A copy of a running coordinator's disk caused 18 to 40 elections in 10 s, because each process kept exceeding the other's start number (M6).

| Option | Verdict |
|---|---|
| Stop a process whose start number is exceeded repeatedly | Not built. It takes several elections, can stop the original, and an empty disk is exceeded legitimately |
| The copy probes the address in its own directory | Not built. That address may be outdated or, at creation, missing |
| **Each coordinator listens to one address for an ID, and probes it before it switches** | Chosen. Dropping messages is always safe, and the copy's join fails as any duplicate's does. A restart at a new address waits 600 ms |

A node that advertised another's address did its harm before any join, because peers attach a connection to the address in its hello. So a node now dials
its own advertised address first. No answer is only a warning, since some networks do not route a host's public address back to it.
