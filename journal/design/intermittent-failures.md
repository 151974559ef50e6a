# Intermittent test failures

One run of CI failed because a data directory's lock outlived `Close` in a forked child. Where are the other failures of one run in a hundred?

## What found them

| Method | Result |
|---|---|
| Repeating the suites on oversubscribed cores, with `GOMAXPROCS` from 2 to 32 | Tests that depended on the scheduler or on speed |
| Pausing the test binary for 50 to 250 ms about once a second, through `go test -exec` | Nothing, as the lease promises |
| The same with pauses of up to 1.25 s, or of up to 0.5 s twice a second | Most of the product's faults below |
| Blocking every fsync for 0.8 s in each 3.7 s, through `-overlay` | Nothing. The shared disk had been the first suspect |
| Forcing the leader's overload signal on | The failure of `TestPythonFrontEndLeavesIsolatedNode`, which [heartbeats](health.md#what-failed) caused, and four tests that expected no other warning than their own |
| Reading, and then widening the suspected window with a sleep | The listener and the trigger below |
| 32 fault scenarios at once on a share of eight cores | Useless: no cluster became healthy. A scenario needs half a core |

The simulator's traces are identical across processes, so its fixed seeds cannot fail by chance.

## Seven failures in one run

One run of CI failed seven tests that pass elsewhere, and its log had the cause of none.

- **The systemd unit's test** failed 8 of 41 repeats. Its pattern read the flags of the next line when `strace` split a system call.
- **Six tests under the race detector** did not fail again: neither on oversubscribed cores, nor with pauses of the test binary of up to 3 s. The guess is a disk that stalled behind the compilers.
  So the concurrent jobs keep their nodes' data in memory, and the raced packages are compiled beforehand. That is unproven, and at most a part of the cause: one of the six, `TestLimitsApplyOnEveryNode`, later failed with its data in memory, because a stalled node was expelled. It now has a long lease. `.ci/run` now ends with the failed assertions.

## Expulsions and demotions that are not a test's subject

Most later failures on stalled hosts were of this kind. Tests had answered it one by one, with long leases, repeats and new clusters.

| Option | Result |
|---|---|
| A long lease for every test | Not built. Every crash and election would take that long, and demotions would remain |
| Starvation notices from the test | Not built. Their goroutine starves with the nodes, and they excuse no slowness |
| **The leader asks whether a member runs in its own process without an injected fault** | Chosen, as `node.Group`, for every cluster of `roamkvtest` outside benchmarks |

With the test binary stopped for half of the time on one core, twelve runs of four tests then expelled and demoted only the nodes that they had stopped. Elections and late renewals remain, so two of those tests repeat a call whose error advises that.
These tests no longer notice work that starves a node's own renewals. The fault suite and `busyhost` still do.

## Roles that changed before a scenario's fault

On a virtual machine that lost time to its hypervisor, about one scenario of the fault suite failed in each run, each time another. Most had chosen their targets by their roles, and a stall then changed those.

| Option | Result |
|---|---|
| Read the roles just before the fault, or wait until a demotion ends | Done for single tests. A window remains, and on a busy machine some node is always demoted |
| No demotions in the whole suite | Not built. The other scenarios would no longer check histories beside them |
| **Pin the layout until the first fault** | Chosen. An overlay makes the leader treat all members as in a `node.Group` while a file exists, so the product has no such switch |

The first pin covered expulsions and demotions. A coordinator that stalled for 625 ms still lost its vote, which two skipped checks showed. `waitUntilBalanced` had also waited for 1.5 s, and the planner delays a rebalance by 2 s.

A hypervisor stops single processors, and the suite's one probe could run on another. Each processor now has a probe. `busyhost` had none, and a test of broken links did not use it.

Real-time spinners imitated the hypervisor on eight cores of a shared machine. CI runs one scenario for each core. The counts include the tests that only hold subtests.

| Stalls | Scenarios at once | Code | Result |
|---|---|---|---|
| None | 10 | First pin | 229 passed |
| Two to eight cores for up to 0.7 s, every 4 s | 11 | First pin | 233 passed, 1 skipped. `busyhost` failed once, before it had probes |
| The same for up to 0.8 s, every 3 s | 14 | First pin | 229 passed |
| One core for up to 0.6 s, every 0.6 s, with a sixteenth of the nodes bound to it | 8, of those that choose by role | Before | 15 passed, 2 failed |
| The same | 11 | First pin | 226 passed, 2 skipped, 1 failed |
| The same, beside up to ten further clusters and their builds | 8, of those that choose by role | Whole pin | 50 passed, 4 failed, which are three scenarios |
| The same for up to 0.5 s, every 0.9 s | 12 | With the fixes below | 233 passed, 1 skipped. |

Spinners alone found nothing in the fault suite, probably because the kernel moves threads away from them, which it cannot do for a stopped virtual processor. No run found a fault in the product.

| Failure | Cause | Now |
|---|---|---|
| A purge was never counted | A node's counter starts again with each incarnation. The first guess, that the node had discarded its copy instead, led to a fix that failed 1 of 6 runs | The test waits until no node stores the key, and passed 10 of 10 |
| Five or four voters in a healthy cluster, for two minutes | That status is right: each zone has a copy of every partition. An overload prolongs demotions | The test checks the copies of each zone, and pins the layout while it waits for the sixth voter |
| A third node was absent beside two missing holders | It had just been expelled | The test waits for its return |
| Logs were neither recovered nor blocked | The old disk was detected, which blocks three logs, and the other nine then stay sealed. The test's branch for that case could not be reached | It waits for the advice to declare, and passed 3 of 3 runs that forced the case |

`TestOneRepairPurgesAllDueTombstones` could only end as skipped once the change feed kept tombstones for an hour, so its build now has no retention. The soak's limit on tombstones counts that hour too; no soak has run with it.

## The load of CI itself

Under the race detector, a write of 4 MiB to a single node timed out after 30 s, in a job with 19 minutes of system time. The same job had 3.6 minutes in a run that passed, so the host's page faults were probably slower.

Samples of the passing run showed that its load came in bursts, because every package started at once with 32 processors and 32 parallel tests.
The load average reached 225 on 32 cores beside the compilers. The raced packages filled the machine for 20 s, and then left about three quarters of it idle: most of their time is waiting.
In a profile of that job, page faults were the largest part of the system time. A write to a shadow page that was only read before copies it, and interrupts every processor that runs the process.

| Change | Effect by itself |
|---|---|
| Compiling, linting and simulating end before any node starts | Not measured. Priorities had not been enough; they do not reduce steal time or the cost of page faults |
| The build cache is filled first, also for `-trimpath` | The tests of upgrades had compiled the dependencies for each release at once. With the tests of deployments they took 15 minutes of CPU, and 3 with a filled cache |
| Five packages at a time on 32 cores, the slowest first | The two stages with nodes took about 8.5 minutes together |
| `GOMAXPROCS=8` instead of 32 | Raced `backup`, one run each on seven cores: 1.32 to 1.05 million page faults, and 76 to 56 s of CPU |
| `GORACE=clear_shadow_mmap_threshold` of 1 GiB | The same again: 1.05 to 0.48 million page faults, and 7.3 to 4.0 s of system time |
| `roamkvtest.Timeout` of two minutes under the race detector | Runs without the detector keep 30 s, because some tests tell a prompt result from a late one by it |

Dedicated cores for each package were not built: they would idle, and a burst could not use the others'.

Then the tests with nodes ran six times on seven cores, as 31 or 32 jobs in all three builds. CI's share of seven cores is two or three jobs at a time.

| Jobs at a time, and disturbance | Failed jobs |
|---|---|
| 5, beside simulations | 1: a test used `roamkvtest.Timeout` as its lease, which has a maximum of 30 s |
| 9, and busy loops at the highest priority for up to 1 s in about every 5 s | 0 |
| 10, and pauses of all processes of up to 1.2 s about every 4 s | 2: the estimate of the record count below, and a port in the fixed range of another program |
| 14, and such pauses of up to 2.2 s | 0 |
| 10, beside the whole first stage, at 12 to 19 runnable threads per core | 1: the pipeline at a stop below |
| 13, and pauses of up to 0.8 s | 0 |

## Faults in the product

| Fault | Fix |
|---|---|
| A forked child kept a closed listener's port until its exec | `shutdown` before `close` |
| A new leader ended a `failed_disk` demotion before the member's first renewal. A demoted leader hands over, so this was the usual course for its own disk | The lease table starts from the map's demotions |
| One late renewal failed a backup, a restore or `step-time`, and made the status `degraded` | The HTTP endpoints wait for the renewal |
| Readiness for a restore needed a lease, although readiness for clients did not | One definition. Under pauses, the test of the commands went from 12 failures in 32 runs to 1, which needed a pause of over 1 s |
| A starved poller made every check close the same silent connection again | Failed connections are skipped |
| Each new leader restarted the delay before a lost voter is replaced. With an election every 3 s, a cluster stayed at two copies | Every coordinator measures for how long a partition has lacked a replica. Measuring from the last expulsion would fail if each election expels a leader |
| After a change of leader during `step-time`, T6 made a part of the step back. The request then no longer matched, and timed out | Each request subtracts what was applied. Keeping the discarded estimates instead could restore the old time after the new one was used |
| A node's scan of its own voter shared the data lane's loopback. Under the race detector, stack dumps showed the data reader in it for 14 s, and the watchdog ended the node's lease | The bulk lane has its own loopback and goroutine |
| A node without a lease formatted advice for each of 4,096 partitions every second, on the control loop and in its probes: 42% of an isolated broker's CPU time. Under the race detector, HAProxy's checks of all isolated brokers timed out together | Advice is formatted once for each node, and the control loop diagnoses no partitions |
| At 15 runnable threads per core, working brokers failed three of HAProxy's checks of 500 ms in a row, and lost their connections. That run published a false will | `timeout check 2s`. With probes delayed by 700 ms, no working broker failed, and a frozen one's devices moved after 2.9 s |

The first fix for the status waited before the overview's reports. They take a second, so the lease could lapse again; the wait now follows them.

## Scans on a slow processor

Even with the bulk loopback, a `DBSIZE` of 150,000 records under the race detector expelled a node as unreachable in two of five runs. Changes to the test did not help.
B8's budget counted keys per tick, and the next tick was due as soon as a scan ended. Stack dumps showed the readers waiting for the voter's lock.
Scans that take over 20 ms are now followed by a pause of the same length, and the unchanged test passed three of three runs.

Three nodes on four shared cores counted 48,600 records repeatedly, beside 600 writers:

| | Before | After |
|---|---|---|
| With `-race`: median write, two runs | 1.8, 1.9 s | 0.11, 0.11 s |
| With `-race`: one scan | 5 to 9 s | 2.5 to 3.6 s |
| Without: median write, three runs | 15, 32, 33 ms | 15, 20, 13 ms |
| Without: scans in 6 s | 38, 36, 36 | 38, 32, 30 |

## Faults in tests

- The test of substitute ticks queued 4,000 callers on one processor. It failed whenever the kernel descheduled a tick, for the reason in [overload](overload.md).
  Skipping it after such a stall would have skipped it on any busy machine. It now blocks the control goroutines through a hook, and no longer checks the order of Go's run queue.
- A scenario enabled its trigger after killing a home. With exit notices, all reports can pass before that.
- A scenario expected an unchanged map after it killed two coordinators. With `-memory` the kills are 250 ms apart, and the exit notice removed the first in 32 ms.
  The second now cannot reach the third meanwhile.
- Two tests expected an unknown outcome without a quorum, which needs a lease that was about to lapse.
- A host exited before its watcher had connected, which left 0.5 s for the handshake.
- The same tests gave the watcher an empty starvation notice. A slow host made it send that, and the coordinator closed the connection just before the exit notice.
  With 32 test processes on five cores, 12 of 16 failed within 15 repetitions before the fix, and none after it.
- A test healed a node as soon as it was isolated, and then expected its expulsion. An overload excuses a node without a watcher for longer than that.
- A pipeline of several hundred proxied commands had one timeout for all of its replies.
- A test checked the estimate of the record count in the first healthy overview, whose reports can be from the map before a move.
- A test expected a stopping server to run a pipeline of 2,000 commands, although it refuses commands after 2 s. It now accepts that refusal after 2 s, in the pipelines that meet the stop.
- One test had 30 s to move tens of megabytes, and another rejected an unknown outcome that O13 allows.

## Left

- etcd did not finish its benchmark within the grace period once, at a load of 25 runnable threads per core.
- Four scenarios of demotion fail under a lasting overload signal, which suspends demotions and their ends (D3, D4). CI runs them alone.
- `node.Group` does not keep a stalled coordinator in its role, so a test that lists the coordinators and then stops some can miss a replacement. No run above did.
