# Homes leave a slow member before its demotion

**Problem.** In a run of `dense-fleet-crash` on 48 machines, twelve lost 25% to 50% to the hypervisor. Seven members had round trips of 0.3 to 2 s for most of the peak, and one of them was demoted as `saturated`, 7 s after its start.
Each one's signal made the others' count as transient (D10), so it had to last 8 s. Meanwhile all of them stayed homes, and got the crashed node's. Every node's takeovers and calls by key waited for them.

D10 has two reasons. A member's sets go to one substitute, which may collapse in turn, as one did in the other run. And a move of homes costs a rebuild. The first does not apply to homes, and the second is [0.1 to 0.3 s](slowest-report.md), once, for the keys that waited as long in each lookup.

## Options

| Option | Judgement |
|---|---|
| B10 without the doubled duration | It still waits 4 s, and moves the sets sooner too |
| A further reason for a demotion | It needs a format, and members need not know it |
| **The leader's list of slow holders (D13) also applies to homes (D14)** | No new signal, and one map moves both roles |
| The same in clusters under 16 members | No. A rebuild among six dense nodes costs about a CPU-second, and stops a fifth of the grants |
| No move of homes in the first seconds after a crash | Not built. One of a dozen runs of `dense-6` had such a move, and lost 0.4 s, far less than its runs differ. In a large cluster the move helps just then |

## Result

In the simulator, five of 24 members get round trips of 300 ms in an overload. The others acquire 50 new keys a second.

| Acquires that took over 200 ms, by second | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Without D14 | 23 | 17 | 14 | 22 | 15 | 0 |
| With it | 23 | 17 | 9 | 6 | 8 | 0 |

The homes moved in the second second, and the demotion came in the fifth. The remaining slow acquires waited for slow voters. The rule's own gain on real machines was not isolated.

**Cost.** A member that was slow only briefly causes two needless rebuilds, and then none for its hold and probation.
