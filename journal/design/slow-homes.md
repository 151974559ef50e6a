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

**Cost.** A member that was slow only briefly causes two needless rebuilds, and then none for its hold.
An even overload had [once suffered](saturation.md) from eager demotions. So 24 nodes ran on three cores, with a sixfold burst and a crash, in three alternating pairs. With D14 a run had two to four changes of homes, the crash's included, and without it one or two. Nothing else differed beyond the noise:

| | Without | With |
|---|---|---|
| Goodput in the burst, thousands/s | 23.0, 24.0, 24.1 | 23.8, 24.0, 23.8 |
| 99% of the lost devices resume, s | 6.6, 3.0, 2.4 | 2.8, 2.6, 2.9 |
| The others' p99 in the burst, s | 2.4, 0.55, 0.52 | 0.77, 0.41, 1.4 |

**What failed.** At first the probation of D8 followed the hold of D13, in clusters of any size. A repaired member of six then had no homes after 20 s. The hold is a probation already. The runs above had both.
