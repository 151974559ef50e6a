# Grace periods count absences, and restart after outages

## Problem

- Any owner detached a token whose handle it lacked. A rejoined node therefore had to resume all of its handles within the grace period, and one read during its absence started the idle timeout a second or two early.
- A detached token had an absolute deadline. With `GRACE 8000`, a stop of all nodes for 10 s with SIGTERM ended 900 of 900 sessions, and with SIGKILL none.

## Counting an absence

A token is now attached to a process, and only an absence of its limit detaches it (H14 to H16). The options were compared by reasoning.

| Clock | Result |
|---|---|
| A start time in the map | Needs a list of absences that only a scan of all copies could shorten |
| Each node's monotonic clock, less the drift margin | The margin makes every will over 2 s late at the default period |
| **The cluster time in lease grants** | No margin, and the grant's epoch proves that no rejoin was missed. It starts up to one renewal late |

The idle timeout starts 1 s after the absence, because the second release promised 1 to 2 s.

## The last event after a crash

Records were then loaded at the deadline instead of at the departure, and the voters that had a write which the first one lacked hinted a round after that.
`TestCrashCausesEveryDueEvent` has 25,000 events and a period of 5 s. Three alternating runs on 12 reserved cores:

| After the kill plus the period | d015576 | Hints at the limit | Preload (N5) |
|---|---|---|---|
| First event, ms | 18, 20, 14 | 72, 172, 66 | 44, 84, 46 |
| Last event, ms | 438, 428, 441 | 819, 1,036, 849 | 360, 398, 353 |

The preload costs a second commit, but only for tokens that ask for events. The alternatives were compared by reasoning:

| Option | Why not |
|---|---|
| Detach the token early | A node that rejoins in the last seconds of its grace period would have to resume all handles at once |
| Hint early, without a bit in the header | Voters cannot see that the record has an owner, so all three would hint in every round |

## Outages

| Option | Result |
|---|---|
| A node ends no token until it has been a member for a period | A node in a crash loop postpones wills for ever |
| Any unavailable partition stops all periods | One blocked partition stops the wills of 240 nodes |
| The map has the total downtime, and periods pause | After a crash of all nodes, the start is known only to a minute. Members would also need it before their first lease |
| **Periods restart, by each node's own view and one number in the grant** | Chosen. Outages that recur faster than a period postpone its end until they stop |

etcd renews all leases at each election, so frequent elections keep them alive. Here an election is no outage: it takes five lease durations without a grant.

## What failed

- With owner logs, a log without a tail blocks acquires although every partition has its voters. Grace periods ran meanwhile. It is now an outage of all partitions,
  since the map does not say which records the log's owner had.
- `TestGracePeriodsOutlastOutageOfAllNodes/drain` failed now and then, but not in 72 further runs, nor as a simulator's experiment in 6,000. With the signals up to 300 ms apart and some nodes paused, 9 of 50 failed.
  No period was wrong: a node did not exit. The leader had stopped before the map showed the others as draining, so they waited three minutes for successors (M9).
- After that fix, 3 of 50 such runs failed at a load average of 220 on 14 cores. The test's clients reconnected only once the cluster had all its copies, which took over 8 s, so their tokens had rightly ended.
  They now reconnect at once, and the test instead checks that no will arrives within a period of the outage's end.
- The plan deleted the old rule that a detach over 10 s late restarts the period. The simulator's "crash before an outage" then failed: it hangs all reads, which no map shows.
  The rule is back for any deadline that is 10 s overdue. Such an outage still counts if it ends before that.
- That rule first restarted some periods for ever, in 5 of 20,000 schedules. Voters do not hint at the idle expiry of a tombstone, so it was always overdue when the grace deadline came.
