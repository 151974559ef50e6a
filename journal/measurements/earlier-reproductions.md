# Earlier bugs, power cuts and upgrades on the build with three copies

Replica sets, shards and the new acquire replaced much of the code in which the fourth release had fixed its bugs. Did any of those return?
A model that wrote none of this code ran the 152 scripts that had first shown them, on unmodified processes. The scripts are not in the repository.
All runs shared four cores of an Intel Xeon, several at a time, with most data in memory. So the times here are no benchmark.

## The reproductions

At 13c1487e, none showed a wrong answer or a loss. 138 passed once they used timed request ids, cursors and the gateway's new messages, and stopped three voters where two no longer block a partition.
The other 14 passed after these changes:

| Scripts | First result | Cause, and the change |
|---|---|---|
| K21, by a roll | No leader | The open [K235](../bugs/k235-three-coordinators-await-declaration.md). It passes with the documented declaration |
| K76 | Not healthy after 90 s, in 7 of 8 runs, and in 0 of 7 on 596ef666 | See below |
| K83, K92 | Nothing was purged; `DBSIZE` took over 8 s | A tombstone now stays for an hour. They ran on a build that keeps it for 10 s. On less busy cores, `DBSIZE` of 180,000 tombstones took 2.3 to 2.5 s, and of up to 172,000 on 596ef666, 1.9 to 2.8 s |
| K50 | `TRYAGAIN` from a node just after its pause | That is permitted, so the script retries |
| K101 | The declarations were refused | They need `--accept-data-loss`, as the error says |
| K8, two routes | The acquire succeeded with two voters paused | It now has a timeout of 150 ms. Since a committed acquire is final, the check is that the refused one changes nothing |
| K42 | The status never became healthy with a zone down | That is right, so the script goes on without it |
| K44, and three of K71 | No node had the required roles | There are more coordinators now. K44 cuts off all three voters, and K71 observes from a voter |
| K110 | Its example is gone | It runs the Python client with 100,000 devices, whose failover and checks took 35 s |

K22's wills come in time, and its backup still fails, as [listed](../../README.md#known-issues). K91 passed without reaching its trigger, and then also with five of the nine coordinators down.
Each removed command, option and setting of the Redis protocol and of `serve` gave an error that says what to do instead.

**A wrong guess.** K76 looked like a regression: a record of 900 kB never reached a node behind 1 Mbit/s, although the link carried 4.9 MB.
But no copy was due. The node was demoted as `slow`, which now takes it out of the sets even in a cluster of three (R20), so that cluster writes to two disks and is `degraded`.
When a second node was killed, the slow one had the record 8 to 9 s later, and the cluster was healthy once the fault had ended, in 6 of 6 runs.

At 23de76d3, all 57 scripts of wrong answers and losses passed. So did 65 of 67 others, and 28 were not repeated.
K13's script compared cursors whose upper bits are random, and passed once it compared their epochs.
K110 failed once in three runs, beside the soak and four other scripts: after the failover, a call on one of the 100,000 sessions raised `SessionEndedError`, 110 s after the crash.
The starved client may have missed its lease and then the grace period, but the cause was not traced.

## Power cuts

A FUSE file system keeps a random subset of each disk's unsynced sectors. Eight clients write 1,200 keys, and after each cut read every key before they overwrite it.
The cuts hit a node, a zone or all nodes: under load, at start-up, in a recovery, a drain or a copy, and with stalled syncs.

No write was lost and no disk was called corrupt, in 315 cuts of 3 to 24 nodes at 13c1487e and 50 at 23de76d3. Of the former, 33 were on ext4 and 57 had `memory` durability. These were among them:

| All nodes lose power, and | Nodes | Cuts | Of two coordinators | Until every key is served, s |
|---|---|---|---|---|
| One stays down | 9 | 21 | | 2.4 to 7.0 |
| | 24 | 18 | | 3.5 to 6.1 |
| One returns with an old disk, and one with an empty disk | 9 | 17 | 10 | 1.8 to 13.5 |
| | 24 | 18 | 5 | 3.5 to 5.5 |

The check can fail. 596ef666 stayed unavailable after its fifth cut with an old and an empty voter, and a build without `fsync` after its first cut. Neither got as far as a wrong value.

## Upgrades, the soak and the README

| At 23de76d3 | Result |
|---|---|
| The fixtures of all four releases, and 20,000 records and a backup from each one's executable | All open. The fixture of this format is due when the next is added |
| `TestRollFromPreviousRelease` | 4 of 4 scenarios. In an earlier run beside the soak and four scripts, one was skipped: the machine stalled a node in a drain, and the history was correct |
| `TestSoak`, 30 minutes with each durability | Passed: 230 rounds, with 1.4 million successful calls |
| `scripts/check-install`, and the README's installation of v0.4.0 | Both work in a fresh clone |

The test of `test/upgrade` failed in 2 of 17 runs for 596ef666, both on starved cores. The one whose output was kept got a `TRYAGAIN` without a reason, which is all that go-redis gets, while the test looked for the reason.
It now declares its `ReadTimeout` and repeats such a batch. Ten runs on starved cores then passed without a repeat.
