# The fault suite

## Problem

The simulator runs the protocol layers, but not the node, the storage engine, the transport or the client interfaces, and the model that
checks it was written beside the code. `test/faulttest` is a second check, written from the documentation by a model that wrote none of
the product. It sees only what clients see.

## Design

| Choice | Alternative | Why |
|---|---|---|
| A proxy that terminates TLS with the test cluster's credentials | A plain TCP proxy | A plain proxy cannot tell who dials, and one connection carries both directions, so it cannot make one-way or partial partitions. Seeing frames also lets a fault start while a given handover, report or copy is in transit. |
| Each cluster mixes `roamkv serve` and embedded nodes | One run per interface | Half the runs, and request ids are retried from one interface to the other. |
| An unknown outcome steps the model to both states, applied and not | Only to the applied state | Most such operations never ran, and the search need not backtrack for them. A history of 10,000 operations is checked in under 100 ms. |
| Records that are written once and left idle | Only contended keys | On a contended key, the next write hides a lost one. |
| Proxies measure each node's silence | Longer leases in tests | The tests keep the default lease. "Nobody is expelled" is waived, with a log line, only if a probe in the test process was delayed too. |

## Defects found

| Defect | Found by | Fix | Scripted test |
|---|---|---|---|
| The bootstrap node, restored to a disk from when it was the sole voter and cut off for 300 ms, led a second cluster. If the cluster had grown from one node, clients saw two histories of one record. | Known; `TestBootstrapNodeOnFirstDisk` reproduced it | A sole voter waits to hear from the other initial nodes, or from one if it began alone and has seeds. | `TestBootstrapNodeOn*DoesNotForkCluster` |
| `init` on another node's emptied disk gave two nodes Raft ID 1, and the coordinators never regained a quorum. `init` on every node of a new cluster made each one a leader. | Reading the code, then a scripted test | A node whose ID the registry gives to another name deletes its log. A bootstrap node that hears of another bootstrap node does not start. | `TestSecondCreationJoinsExistingCluster`, `TestCreationOnEveryNodeStartsNoCluster` |
| A node reported ready as soon as it had rejoined. Replacing each disk in turn at that signal, with 4,096 partitions, left clusters of 3 and of 5 nodes that did not become healthy again. | `TestRestartEachReplicaAsSoonAsReady` with empty disks | A restarted node is not ready while a reconfiguration is still replacing its former replica. | `TestRaceDisksAreReplacedInTurn` |
| A node that could send but not receive reported one peer as unreachable first. The tie expelled that healthy peer, and then the node itself. With two voters gone, 16 of 64 partitions waited for as long as the fault lasted. | `TestPartitions/inbound`, in a repeated run on a loaded machine | A member without a lease reports only itself. | `TestUnreachabilityReportWithoutLeaseCountsOnlyAgainstItsSender` |
| A one-node cluster with `memory` durability lost the writes of its last 50 ms in a single crash. The documented assumption spoke only of two zones. | `TestBootstrapNodeOnFirstDisk`, once `-memory` ran every scenario in that mode | A sole voter syncs before it acknowledges. | `TestSoleRaftVoterSyncsDespiteMemoryDurability` |
| A node's `command`, run right after `kill -9`, exited with "in use by another process". A killed node's sockets stayed open for 77 ms in one measurement. Every test had waited for the exit. | A script written from the documentation | `serve` waits up to 2 s for the lock and the ports. | `TestCommandWaitsForExitOfKilledProcess` |
| After a failed wait, an asynchronous syncer returned to the pool, where its request could have completed a later `fdatasync` early. No cause of such a failure is known. | Reading the code | It is destroyed. | `TestFailedSyncerIsNotReused` |

The suite found no history that was not linearizable, other than in the fork and the one-node cluster, and no data race in the nodes.

### Options for the sole voter

- *Wait for every seed.* Rejected: a seed list may name nodes that do not exist yet, or aliases, so a first start could wait forever.
- *Wait for the other initial nodes.* Chosen. It costs nothing, because the cluster cannot serve without them.
- *Also wait for the log of every learner in the bootstrap node's log.* Wrong: 5 of 6,000 simulator seeds never recovered, because a learner whose
  marker has not committed does not know that it is one. The bootstrap node now waits only for learners in the directory.

These rules left two ways to fork, and `creation.md` describes the one that replaced them.

## Mistakes in the suite

- Two partitions ran one after the other on one cluster. An expulsion that the leader had already decided committed after the links healed
  and the status was healthy. It made the next cut link a second fault, which may stall a partition. Each case now has its own cluster.
- At first a node's silence alone waived "nobody is expelled". With nodes patched to stay silent for 700 ms after a pause, all five were
  expelled and `TestShortPauseExpelsNobody` passed. With the probe, it fails. On two cores with `-race-nodes` and six clusters at a time, the
  tests that have the waiver passed and used it once.
- The suite took its ports from the range of the other packages' tests, and took one from a stopped node there. It has its own range now.
- Concurrent runs of the suite still took each other's ports, which ended a soak and failed 17 scenarios of one run. In one of those, clients seem to have reached another cluster's node of the same name. Each now has its own loopback address.
- `-memory` first ran the full outage with a bad disk too, and lost a write that a crashed node and the replaced disk had acknowledged.
  Only `disk` durability promises that case. Those scenarios now name it, and the guarantees state the assumption.
- A client dialled before its node listened, and lost its only connection. The likely cause is the port probe's listener, which a concurrent
  fork keeps open. Clients now wait for the node's status.
- Run in the background, paused nodes got SIGHUP when the shell exited. Each node now has its own process group.

## Edits to tests that had failed

Such an edit must leave the test as strict. A model that had written none of the suite checked each.

| Edit | Finding | Now |
|---|---|---|
| The bad-disk cases of `TestRestartAllNodes` named `disk` | Right, since the lost write had two failed copies, but `-memory` no longer ran them | They run with `-memory`, and the node with the bad disk crashes first |
| `TestCloseReturnsOnHungDisk` expected any error from its write | Right but weak: it accepted "not applied" for a write that was in the log | It requires `ErrOutcomeUnknown` |
| The fixture of `internal/protocol/core` syncs | As strict, and it covers `OnSynced` too | Unchanged |
| The stall waiver needs a delayed probe | Stricter than before, but any delay since the step began counted, and the test passed | The delay must overlap the node's silence, and the test ends as skipped |
| `TestRestartEachReplicaAsSoonAsReady` went from two passes to one | Coverage lost | The two passes are a test of their own |

- `TestMajorityOfCoordinatorsDown` required a constant epoch as its precondition. The periodic repair raises the epoch every 9.4 s, and a slow run failed with no member changed. It compares the members and their duties now.
- An hour's soak could hardly exceed its limits on directory entries and tombstones even if none were ever removed, and a gauge that did not exist counted as 0.
  A first new limit of four copies per tombstone was wrong: a node keeps a partition for 5 minutes after it leaves its configuration, and the soak reached 4.8.

## Time on two cores

The suite is limited by CPU there, which no one function dominates. It took 615 s within `go test ./...`, on two cores that other work shared. Twelve scenarios, one run each, side by side on a loaded machine:

| Change | Time | CPU |
|---|---|---|
| 2, 3 and 4 scenarios at once | 56, 47 and 47 s | 73, 73 and 78 s |
| 3 at once, in a second series | 54 s | 87 s |
| With 1 ms of timer slack | 48 s | 71 s |
| With that and `SCHED_BATCH` | 47 s | 67 s |
| With `GOMAXPROCS=1` instead | 51 s | 78 s |

Three at once and the timer slack were kept; the slack applies only on two cores or fewer. One processor per node would remove interleavings.
The package also moved from `internal/` to `test/`, so that it starts last. It had shared the two cores with most other packages, which counted against its timeout of 10 minutes.

## Can it fail?

Each change was applied to the nodes with `GOFLAGS=-overlay=FILE`. `TestCheckerRejectsViolations` covers the model by itself.

| Change | Test | Result |
|---|---|---|
| Reads ignore the lease | `TestFaultDuringHandover/disk/isolate` | 2 keys not linearizable |
| Voters acknowledge without storing | `TestKillWriteKillRestart` | 17 keys not linearizable |
| Request ids are not found | `TestKillWriteKillRestart` | A repeat returned another result |
| A new home ignores the reported owners | `TestFaultDuringRebuild/kill/voter` | A node's assertion failed |
| The lease lasts 200 ms | `TestShortPauseExpelsNobody` | A node was expelled |
| Silence counts during the leader's stall | `TestStalledLeaderExpelsNobody` | **Survived** two runs; only the test of that name in `internal/protocol/membership` covers the rule |
| One copy acknowledges a write | `TestPartitions/split` | **Survived** one run |
| The same | `TestIsolatedOwnerIsVoter`, added for it | 1 key not linearizable |

## Promises that no history covered

A model that had written neither the product nor the suite listed them, and added a check for each.

| Promise | Check | Change that it caught |
|---|---|---|
| `AcquireAndApply` is atomic, fences, and follows the error classes | Two in three acquires of the embedded nodes' load | The changes are not stored: 12 keys not linearizable |
| Patches survive compaction, an old disk and a crash of all nodes | `TestPatchesSurviveCompactionAndOldDisk` | Compaction drops chains: two logs were set aside, and the test did not finish |
| No client sees a partial restore | `TestClientsNeverSeePartialRestore` | No gate: 60 keys |
| A refusal in overload is never applied | `TestOverloadRefusalsAreNeverApplied` | A refused request runs: 2,444 keys |
| Voters on a subset survive the loss of a voter, a zone and all nodes | `TestVotersOnSubset` | None tried |
| A first coordinator may lose its disk as the cluster forms | `TestFirstCoordinatorCrashesDuringCreation` | None tried |

- The overload test first delayed the links once per burst, and got no refusal in two minutes: admission follows the mean latency, which the fast commits after the delay reset. The links are now slow throughout.
- The restore test first crashed its node at the 30th acknowledgement. They are batched, so the restore had finished by then. It crashes at the first write.
- The new precondition of `TestMajorityOfCoordinatorsDown` is sound. No assertion changed, and a move that kept every node's counts would make a probe fail, not pass.

## Runs

On a shared virtual machine with 32 cores, at a load average of 30 to 100.

| Run | Result |
|---|---|
| All scenarios, 32 at a time | Passed in 57 s, with 575 s of CPU |
| All scenarios on 2 cores | Passed in 7 min 44 s |
| Four soak clusters for 12 minutes each, before the last two fixes | 204 rounds and 1.3 million successful operations without a violation |
| All scenarios at 588d84a, by default and with `-memory` | Passed: 83 histories each, with 301,000 and 322,000 successful operations |
| All scenarios at bb4dbf5 with `-race-nodes` | Passed: 83 histories and 316,000 operations, no data race |
| The soak at a77827f, planned for an hour | 392 rounds and 2.5 million operations without a violation. **A port collision ended it** after 36 minutes with `disk` and 53 with `memory` |

These three runs of all scenarios never used the waiver. In the soak no node exceeded 73 goroutines, 14 MB of heap, 7 MB of disk or 23
directory entries. Tombstones rose for 10 minutes, which is how long a deleted record keeps its generation, and then stayed below 5,200.

With large records and the tighter limits on directory entries and tombstones, a soak at 497de79 passed 36 minutes with each durability: 258 rounds and 1.4 million successful operations, on 1.8 cores.
No node exceeded 81 goroutines, 17 MB of heap, 50 MB resident or 7.5 MB of disk. No directory entry remained after a round, and a cluster's tombstones stayed below 25,700, half of their limit.
At e5c3eda, all 85 histories passed in five parts on two cores each, which took 472 s together at a load average of 80.

| All scenarios at f2e06e9, on 20 cores | Time | Histories | Operations | Result |
|---|---|---|---|---|
| By default | 76 s | 96 | 450,000 | Passed, none skipped |
| `-memory` | 73 s | 96 | 466,000 | The same |
| `-race-nodes` | 175 s | 96 | 499,000 | The same, and no data race |

Two soaks of an hour ran side by side at that commit, each with both durabilities, and passed with no skipped check: 1,022 histories and 7.5 million operations.
No node exceeded 86 goroutines, 81 descriptors, 22 MB of heap, 55 MB resident or 7.7 MB of disk. No directory entry remained after a round, and a cluster's tombstones peaked at 28,500.
`go test ./...` passed on two cores in 13 minutes.

### Separate machines

`roamkv bench` checks histories under [faults from outside](../../docs/benchmark.md#faults-from-outside). Each run below had 24 nodes in 12 zones on 12 virtual machines of 4 cores, 24,000 records
of 512 B to 32 KiB, and 6,000 operations/s. Four runs shared the machines and their faults. Each row covers both interfaces, and at least two of 1, 2 and 4 nodes per voter.

| Faults in each run | Durability | Runs | Calls checked | Violations |
|---|---|---|---|---|
| Five power losses of all machines, one with an old disk, one with an empty disk and one 2 s after a restart; four of one machine | `disk` | 4 | 5.3 million | 0 |
| Two power losses of all machines, with each disk limited to 400 and 150 operations/s | `disk` | 4 | 3.0 million | 0 |
| Power loss of eight zones in turn | `memory` | 4 | 4.4 million | 0 |
| Eight partitions, symmetric and one-way, of one machine or five. Both kinds cut off the Raft leader in both durabilities | Both | 8 | 9.3 million | 0 |
| Packet loss of 1 to 30%, duplication, reordering, two slow disks, and a power loss of one machine | Both | 4 | 4.3 million | 0 |
| A power loss of all machines, which `memory` does not promise to survive. It shows that the check can fail; only the Go interface | `memory` | 2 | 0.6 million | 77 |

Every record was readable at the end of every run.

All ran at f2e06e9. They found no defect in the product, and two in the benchmark.

| Observation | Cause | Change |
|---|---|---|
| The kill of a node without copies took 39 s to "restore redundancy" | The report assumed that every kill loses copies, and found the repair of a later fault | The search ends at the next fault |
| A forward step of the wall clock by 6 to 60 s gave 7 to 119 `corrupt` violations, in 10 of 10 runs | The locks of 5 s had expired, as documented. The check measured only monotonic time | It measures wall time, with the same limit |
| A disk that should have been old was set aside as damaged, once | The benchmark copies a running node's directory, and the manifest that it copied last named a newer segment | None: the node caught up |
| 14 "false" expulsions in three of the eight runs with partitions | The workload names one side of a split, and the other side was expelled | None |
| One more in a fourth, 2 s after a one-way split had healed | Not established. The node had been cut off from ten others | None |
| One to three expulsions in each run with slow disks and loss | The nodes of the machine with 2 MiB/s of disk, and one of the machine with 30% loss | None |

## One run with violations

At f2e06e9, one run of `steady-24` at 100,000 operations/s without faults reported 224 violations. The script had deleted the report, so their classes are unknown; it prints them now.
That run had a p99 of 2 s and twice the usual CPU cost, and its batch took 16 s longer than the two like it. The two runs before it were slow too.

The hypothesis is that the guest was suspended. The monotonic clock would not count that, but the wall clock would, so the 5 s locks that were held at that moment expired, as they should.
The check measured their age on the monotonic clock, and counted each as lost.

| Search | Runs | Violations |
|---|---|---|
| The same command, undisturbed | 51 on a shared machine, 23 on an idle one | None |
| 24 nodes at 60,000 or 100,000 operations/s, with the file system frozen, or some or all processes stopped, for 0.1 to 7 s | 104 | None |
| 4-core machines at 15,000 to 40,000 operations/s, with disk stalls of 2 to 7 s or pauses of 2 s | About 200 | None |
| 12 nodes on each of 120 machines, at 20,000 to 80,000 operations/s (`scaling.md`) | 2,423 | None |
| The nodes' wall clock steps back by 10 s | | None |
| The same command, and the nodes' wall clock steps forward by 14 s | 2 | 42 and 33, all `corrupt`, and lost locks in every example |
| Forward steps of 6 to 60 s on separate machines | 10 | 7 to 119, all `corrupt` |

Only a forward step produced violations, and in similar numbers. That fits the hypothesis but does not prove it.
