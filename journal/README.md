# Journal

Each entry records one decision: the problem, the options with their figures, and what failed. Its figures belong to the commit that was measured.
Decisions are in `design/`, series of measurements in `measurements/`, and bugs in `bugs/`. The [manual](../README.md#documentation) describes the present. The ids after an entry are the [rules](../docs/protocol.md) that it led to.

## Architecture

- [A home, an owner and voters, instead of Raft for each partition](design/architecture.md)
- [Copies stay where they are when a record moves](design/fixed-voters.md): R1 to R9
- [One mutex for each role](design/locking.md)
- [Shards, whose count no peer knows](design/shards.md): S1 to S5
- [No call visits all records](design/bounded-calls.md): H26
- [An own wire codec and Redis parser](design/codecs.md)
- [One format version and one set of limits for the cluster](design/formats-and-settings.md): M11, M12
- [The parts of the owner](design/parts-of-the-owner.md)
- [Splitting membership and the node into packages](design/membership-and-node-packages.md)

## Membership and failures

- [How long a lease lasts, and when the leader waits longer](design/leases.md): M2, M3
- [Leases run on the raw clock](design/clock-rates.md): M2
- [Relays, resignations and one deadline](design/health.md): M8, M14 to M16
- [A second process reports a crash](design/exit-watcher.md): M13, M14
- [A slow node loses roles, not its membership](design/demotion.md): D1 to D5
- [Elections survive slow disks, slow links and duplicate processes](design/elections.md): M6
- [Ephemeral nodes own records, and have no role](design/ephemeral-nodes.md): M26 to M28, L16
- [Creation names the first coordinators](design/creation.md): M7
- [A recovery from too few disks needs a declaration](design/lost-disks.md): R8, M6
- [Echo requests find a connection that stopped delivering](design/silent-connections.md)
- [What a node costs for each peer](design/cost-per-peer.md): H15, M1, M14, M15, M20
- [The leader keeps the time for deadlines](design/cluster-time.md): T1 to T8
- [Coordinators and two failures](design/coordinators-and-two-failures.md)
- [Starting cluster time from synchronized clocks](design/synchronized-start.md)
- [A ceiling for the home terms](design/term-ceiling.md)

## Sessions and records

- [The record stores its token, so a handle outlasts an expulsion](design/handles.md): H1 to H13
- [Handles resume when they are used](design/lazy-resumes.md): H14 to H20
- [Grace periods count absences, and restart after outages](design/grace-periods.md): H16, N6
- [Withdrawn tokens, which final acquires replaced](design/failed-acquires.md): H21 to H23
- [A takeover is one commit](design/takeovers.md): H2
- [Takeovers after a crash stay single, and get cheaper](design/cheap-takeovers.md): R4, R11, B12
- [A long backlog of loads widens its windows](design/recovery-windows.md): B2, B3, B18
- [Shards install a map in parallel, and a tail is indexed without decoding it](design/crash-critical-path.md): O8, L9, S1
- [A new home still waits for every report](design/slowest-report.md): O8, L9
- [No reader waits for a shard's installation](design/map-installation.md): M1, S1
- [A node that rejoins reclaims its unchanged records in bulk](design/reclaims.md): H27
- [How holders and subscribers are informed](design/notices.md): N1 to N8
- [An isolated node fails, and a cursor reports its gaps](design/isolation.md): N9, N10
- [Event delivery follows acknowledgements](design/event-delivery.md): N4, N11, N12
- [Shares of wills and expiries](design/expiry-shares.md): H28
- [Finding the key or the disk at fault](design/diagnosis.md)
- [One set of changes, and a queue in the record](design/changes-and-queues.md)
- [What outlasts a deletion, and full queues](design/queue-numbering.md): Q1 to Q4
- [Request ids are a log in the record](design/request-ids.md): O14, O16, O18
- [Request ids outlast outages, and purges have a cutoff](design/request-ids-in-outages.md): O15, O19 to O22
- [Operations on a hot record are forwarded](design/damping.md): O10, O12
- [A local read takes no mutex](design/local-read.md): O7
- [Reads that depend on no clock are optional](design/confirmed-reads.md): O7
- [One exchange confirms all reads](design/read-barrier.md): O24 to O26
- [The CPU of a lightly loaded cluster](design/light-load.md)
- [A large heap gets huge pages](design/huge-pages.md)
- [Memory in the recovery from a crash](design/recovery-memory.md)
- [The first read of an absent key writes nothing](design/misses.md): O17
- [A committed acquire is final](design/final-acquires.md)
- [An acquire that has waited yields to newer ones](design/late-acquires.md)
- [Request ids and queue cursors as types](design/typed-ids-and-cursors.md)

## Replication and placement

- [Two voters and a spare, which replica sets replaced](design/write-path.md): R3
- [A write sends only the changed bytes](design/patches.md): R11
- [Scans return only committed state](design/scans.md): R16, R18
- [Scans filter at the voters, and read many partitions at once](design/scan-filters.md): R16, B8
- [The change feed is a scan by the time of each write](design/change-feed.md): F1 to F7, R16
- [Partitions are placed greedily, in groups](design/placement.md): R10
- [A slow voter leaves the quorums at once](design/slow-voter.md): R17
- [Half of the nodes store the copies](design/voter-subset.md): R12
- [A holder's file continues without its live batches](design/holder-continuations.md)
- [A busy lane has several pollers](design/several-pollers.md)
- [A node with many peers spaces its writes](design/write-spacing.md)
- [The CPU of a connected device's write](design/write-cpu.md): R1, L4
- [Slow peers do not set a node's windows](design/slow-peers-and-windows.md)
- [Triples of voters, and the proxied writes that owner logs replaced](design/proxied-writes.md): R13, R15
- [Writes commit in the log of their owner](design/owner-log.md): L1 to L14
- [What that log costs, and what it replaces](measurements/owner-log-costs.md): L2
- [Replica sets](design/replica-sets.md)
- [A substitute takes a voter's writes, and copies only if the voter stays away](design/substitutes.md)

## Overload

Start with back-pressure, which is the present design. The next two entries led to it: a crash showed that takeovers need a limit, and fixed windows were the first attempt.
The others cover separate resources: the Go scheduler, clients' buffers and the network.

- [Requests wait by key, before they run](design/back-pressure.md): B1 to B6
- [A failure waits only for a processor](design/deadlines.md): B7
- [An owner with too little CPU](design/overloaded-owner.md): B2, B5
- [Timeouts keep a node overloaded](design/timeouts-in-overload.md): B7, B19
- [Failures wait for spare capacity](design/delayed-failures.md): B7, B19, O26
- [Requests wait in an intake](design/intake.md): B3, B7, B14 to B16
- [A crash's takeovers must not stall other records](design/recovery-time.md)
- [Where the time to resume goes](measurements/resume-trace.md): B12
- [Fixed windows and early refusal, since replaced](design/admission-control.md)
- [Each class of work has a share](design/admission-shares.md): B2, B13
- [Each rule of back-pressure, measured alone](measurements/back-pressure-ablation.md)
- [Owner logs in an overload of separate machines](measurements/fleet-overload.md): B4, B10, D1, L3
- [Slow machines, and repairs in an overload](design/slow-machines.md): D7 to D9
- [Demoting the slow machines, and no others](design/transient-signals.md): D10 to D12
- [A slow member must not hold the logs of others](design/slow-holders.md): D13
- [Homes leave a slow member before its demotion](design/slow-homes.md): D14
- [A saturated node serves its peers first, and does not set their windows](design/saturated-node.md): B2, B4, B23
- [A saturated member sheds work](design/saturation.md): B10
- [Leases and compaction on a saturated processor](design/overload.md)
- [One memory budget for all Redis clients](design/client-memory.md)
- [What 240 and 1,000 nodes needed](measurements/scaling.md)
- [A quarter of an hour of faults, and a saturated node](measurements/fleet-faults.md)

## Disk, network and memory

The [write path](design/write-path.md) found that syncs and wake-ups dominate the cost of a write. The entries on syncs and on paced polling continue from there.

- [A log with an index in memory, instead of Pebble](design/storage-engine.md)
- [Checkpoints and archive segments](design/cold-data.md)
- [Copies and growth stop at a reserve of disk space](design/disk-reserve.md)
- [The voter and its log on all cores](design/voter-shards.md)
- [Syncs without a timer, asynchronous in a busy process](design/group-commit.md)
- [A pool of goroutines reads the disk](design/disk-reads.md)
- [Every I/O error is retried](design/io-errors.md)
- [TLS over memory, with raw system calls](design/transport.md)
- [Paced polling, and no datagrams](design/pacing.md)
- [What a write costs with many processors](measurements/many-processors.md)
- [Compact tables, and a `GOGC` that follows the load](design/memory.md)
- [The default memory limit](design/default-memory-limit.md)
- [Blocked logs, descriptor limits and slow name servers](design/process-environment.md)

## Interfaces and tools

- [Pipelines, prefetching and `GOMAXPROCS` in the Redis server](design/redis-front-end.md)
- [Pipelines of reads and writes](design/mixed-pipelines.md)
- [Tools and third-party clients have modules of their own](design/modules.md)
- [Every node shows the whole cluster](design/status.md)
- [The examples behind a real HAProxy](design/load-balancer.md)
- [Probes and drains behind a load balancer](design/probes.md)
- [A generated password by default](design/default-password.md)
- [Users, roles and key prefixes](design/users.md): N13
- [The slow log](design/slow-log.md)
- [A backup is a scan, and a restore excludes clients](design/backup-and-restore.md): M10
- [A standby stores its mirror's state, and a promotion begins new terms](design/standby.md): M30, M31
- [A continuous backup has a manifest, and an overwrite has a stamp](design/continuous-backup.md): Q5, Q6
- [An import sizes its reads and verifies its source](design/import-safety.md)
- [The age of a connection's input](design/input-age.md)
- [Resends of go-redis](design/go-redis-resends.md)
- [Session clients for Node.js and Python](design/session-clients.md)
- [The end of a planned stop](design/planned-stop.md)

## Bugs

Each file `bugs/kN-TITLE.md` has one bug that was known at 54dce99 or found later: who found it, its cause, its fix or the attempts at one, and its test. The README lists the [open ones](../README.md#known-issues).

- [What those fixes cost in speed](measurements/cost-of-fixes.md)
- [Leads that were not run, and limits of fixes](bugs/open-leads.md)
- [Leads from the fixes for the sixth release](bugs/leads-sixth-release.md)
- [Leads that were no bugs](bugs/settled-leads.md)
- [Two fault tests that failed once](bugs/two-untraced-fault-tests.md)
- [What each release fixed](bugs/fixes-by-release.md)
- [Contradictions in the manual](bugs/contradictions.md)

## Testing and measuring

- [The real protocol code runs on a seed](design/simulator.md)
- [Each rule is removed to show that a test fails](design/mutations.md)
- [Real processes are judged by what their clients saw](design/fault-suite.md)
- [The upgrade is tested against the released commit](design/upgrade-test.md)
- [Pauses of the test binary expose intermittent failures](design/intermittent-failures.md)
- [How the benchmark generates load and checks it](design/benchmark.md)
- [The benchmark at 500,000 devices per node](design/dense-benchmark.md)
- [A benchmark whose balancer asks the real probe](design/real-probe-benchmark.md)
- [Refusals, locks and request ids need a cause in the history](design/benchmark-can-fail.md)
- [The targets for one machine, and what was measured](measurements/measurements.md)
- [Where the time goes in the dense fleet's crash](measurements/where-the-time-goes.md)
- [The CPU of a dense node goes to cache misses](measurements/cache-misses.md)
- [Pauses, drains, lost zones, power cuts and offline records on six dense nodes](measurements/dense-operations.md)
- [A roll of 24 dense nodes waited for full copies](measurements/dense-roll.md)
- [Why the dense fleet waited with idle cores](measurements/dense-fleet-waiting.md)
- [Loads from cold disks after a power cut](measurements/cold-loads.md)
- [Both fleets on separate machines, for the fifth release](measurements/fleets-fifth-release.md)
- [The figures that the second release published](measurements/second-release-figures.md)
- [The third release against the second, on one machine](measurements/third-release-figures.md)
- [The fifth release against the fourth and the baseline, on one machine](measurements/fifth-release-figures.md)
- [New simulator seeds and all mutations, for the fifth release](measurements/fifth-release-simulation.md)
- [Where the time goes in the dense fleet, for the sixth release](measurements/dense-fleet-sixth-release.md)
- [The fixes for lost data and full disks, against the fifth release](measurements/sixth-release-fixes.md)
- [The sixth release's speed against the fifth, on one machine](measurements/sixth-release-speed.md)
- [A fair set-up for Valkey and etcd](measurements/peer-setup.md)
- [The commit that later ones are compared with](measurements/baseline.md)
- [A check of the promises that shares no code with the tests](measurements/independent-check.md)
- [Earlier bugs, power cuts and upgrades on the build with three copies](measurements/earlier-reproductions.md)
