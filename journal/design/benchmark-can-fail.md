# A benchmark that can fail

Two broken builds passed the benchmark with exit code 0. One refused every takeover as stale: the checker dropped refused acquires, and the report counted them as
completed, so its takeover p99 was better than the product's. The other granted every lock: the checker asked only whether a busy lock had a holder.

## Refusals

Every refusal that claims something about the record now needs a cause in the history: a higher generation, a deletion, or the node's departure. An acquire is recorded
before it is sent, also when it carries a write, so that a killed node's last takeover explains the fence that it caused.

The first version did not accept an acquire as a cause if it was itself refused as stale, since a refusal changes nothing. That was wrong. A node on a slow CPU gave one false
violation, and a starved cluster of 240 processes four. In each, a takeover was in flight when the old handle was fenced, and met a higher generation seconds later. The kept
evidence showed that at once.

A retryable error claims nothing, so no single one is a violation. Failing the run for any unfinished operation was rejected, because an overload workload has those by design.
The run fails if a type of call was tried on ten records and never succeeded.

## Locks

Comparing the periods in which locks were certainly held finds nothing by itself: the unlock is sent as the lock returns, so the period is microseconds long, and less than the clocks' uncertainty.

| Option | Verdict |
|---|---|
| Hold each lock for a while | Not built: it changes the load, and two locks still rarely meet on one of 6 million records |
| **A second holder contends for 2% of the locks, from the same process** | Chosen. One clock orders the calls exactly, on any number of machines |

## Request ids

One increment in a hundred has an id, keeps it through retries and repeats it afterwards, and again through the old handle after a takeover. The checker merges the attempts into
one call, so the existing counter check finds a second application. Hot keys get none: 1% of 200,000 a second would exceed a record's limit.

| Build, in a run of 2 s and 800 operations | Violations |
|---|---|
| Refuses every takeover as stale | 142 `unjustified_refusal` |
| Grants every lock, and every unlock succeeds | 12 `lock_not_exclusive` |
| Any token releases a lock | 12 `lock_not_exclusive`, 12 `lost_lock` |
| Ignores request ids | 58 `request_id_ignored`, 48 `duplicated` |

## Stalls

Extrapolating `stalled_fraction` from takeovers and calls by key, as from writes, gave 47 to 76% for the kills, long pauses and partitions of `faults-24` (one run, on a busy machine). That is the share of
records that would have stalled had they moved, and it hid the share whose connected devices stalled. It became a figure of its own, `stalled_lookup_fraction`.

## Events by role

The schedule says which devices reconnect where, so it depends on which node dies.

| Option | Verdict |
|---|---|
| Select before the traffic | Wrong after any election or move of replicas |
| Generate the schedule again at the event | Not built: 3 s of a core on every machine, just as the crash is measured |
| **Write the schedule up to the event, select, and continue at twice real time** | Chosen. Workers follow the growing files. A workload without roles is still generated in advance |

## A slow link

Traffic control needs root. A proxy sees only the connections that the slow node accepts, unless every node has one, which adds its cost to the baseline. The transport
therefore has a token bucket for each direction, beside its filter for partitions. It does not limit handshakes, and has no queue of its own, so it is kinder than a router with a deep buffer.
