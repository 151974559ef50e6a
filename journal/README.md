# Journal

Each entry records one decision: the problem, the options with their figures, and what failed. Its figures belong to the commit that was measured.
The [manual](../README.md#documentation) describes the present. The ids after an entry are the [rules](../docs/protocol.md) that it led to.

## Architecture

- [A home, an owner and voters, instead of Raft for each partition](architecture.md)
- [Copies stay where they are when a record moves](fixed-voters.md): R1 to R9
- [One mutex for each role](locking.md)
- [An own wire codec and Redis parser](codecs.md)
- [One format version and one set of limits for the cluster](formats-and-settings.md): M11, M12

## Membership and failures

- [How long a lease lasts, and when the leader waits longer](leases.md): M2, M3
- [Leases run on the raw clock](clock-rates.md): M2
- [Relays, resignations and one deadline](health.md): M8, M14 to M16
- [A second process reports a crash](exit-watcher.md): M13, M14
- [A slow node loses roles, not its membership](demotion.md): D1 to D5
- [Elections survive slow disks, slow links and duplicate processes](elections.md): M6
- [Creation names the first coordinators](creation.md): M7
- [A recovery from too few disks needs a declaration](lost-disks.md): R8, M6
- [Echo requests find a connection that stopped delivering](silent-connections.md)
- [The leader keeps the time for deadlines](cluster-time.md): T1 to T8

## Sessions and records

- [The record stores its token, so a handle outlasts an expulsion](handles.md): H1 to H13
- [Handles resume when they are used](lazy-resumes.md): H14 to H20
- [Grace periods count absences, and restart after outages](grace-periods.md): H16, N6
- [A failed acquire withdraws its token](failed-acquires.md): H21 to H23
- [A takeover is one commit](takeovers.md): H2
- [How holders and subscribers are informed](notices.md): N1 to N8
- [An isolated node fails, and a cursor reports its gaps](isolation.md): N9, N10
- [Event delivery follows acknowledgements](event-delivery.md): N4, N11, N12
- [Finding the key or the disk at fault](diagnosis.md)
- [One set of changes, and a queue in the record](changes-and-queues.md)
- [What outlasts a deletion, and full queues](queue-numbering.md): Q1 to Q4
- [Request ids are a log in the record](request-ids.md): O14, O16, O18
- [Request ids outlast outages, and purges have a cutoff](request-ids-in-outages.md): O15, O19 to O22
- [Operations on a hot record are forwarded](damping.md): O10, O12
- [A local read takes no mutex](local-read.md): O7
- [Reads that depend on no clock are optional](confirmed-reads.md): O7
- [The first read of an absent key writes nothing](misses.md): O17

## Replication and placement

- [Two voters and a spare, which small clusters still use](write-path.md): R3
- [A write sends only the changed bytes](patches.md): R11
- [Scans return only committed state](scans.md): R16, R18
- [Partitions are placed greedily, in groups](placement.md): R10
- [A slow voter leaves the quorums at once](slow-voter.md): R17
- [Half of the nodes store the copies](voter-subset.md): R12
- [Triples of voters, and the proxied writes that owner logs replaced](proxied-writes.md): R13, R15
- [Writes commit in the log of their owner](owner-log.md): L1 to L14
- [What that log costs, and what it replaces](owner-log-costs.md): L2

## Overload

Start with back-pressure, which is the present design. The next two entries led to it: a crash showed that takeovers need a limit, and fixed windows were the first attempt.
The others cover separate resources: the Go scheduler, clients' buffers and the network.

- [Requests wait by key, before they run](back-pressure.md): B1 to B6
- [A failure waits only for a processor](deadlines.md): B7
- [A crash's takeovers must not stall other records](recovery-time.md)
- [Where the time to resume goes](resume-trace.md): B12
- [Fixed windows and early refusal, since replaced](admission-control.md)
- [Each class of work has a share](admission-shares.md): B2, B13
- [Each rule of back-pressure, measured alone](back-pressure-ablation.md)
- [Owner logs in an overload of separate machines](fleet-overload.md): B4, B10, D1, L3
- [A saturated member sheds work](saturation.md): B10
- [Leases and compaction on a saturated processor](overload.md)
- [One memory budget for all Redis clients](client-memory.md)
- [What 240 and 1,000 nodes needed](scaling.md)
- [A quarter of an hour of faults, and a saturated node](fleet-faults.md)

## Disk, network and memory

The [write path](write-path.md) found that syncs and wake-ups dominate the cost of a write. The entries on syncs and on paced polling continue from there.

- [A log with an index in memory, instead of Pebble](storage-engine.md)
- [Syncs without a timer, asynchronous in a busy process](group-commit.md)
- [A pool of goroutines reads the disk](disk-reads.md)
- [Every I/O error is retried](io-errors.md)
- [TLS over memory, with raw system calls](transport.md)
- [Paced polling, and no datagrams](pacing.md)
- [What a write costs with many processors](many-processors.md)
- [Compact tables, and a `GOGC` that follows the load](memory.md)
- [Blocked logs, descriptor limits and slow name servers](process-environment.md)

## Interfaces and tools

- [Pipelines, prefetching and `GOMAXPROCS` in the Redis server](redis-front-end.md)
- [Tools and third-party clients have modules of their own](modules.md)
- [Every node shows the whole cluster](status.md)
- [The examples behind a real HAProxy](load-balancer.md)
- [Probes and drains behind a load balancer](probes.md)
- [A generated password by default](default-password.md)
- [A backup is a scan, and a restore excludes clients](backup-and-restore.md): M10
- [An import sizes its reads and verifies its source](import-safety.md)

## Bugs

Each file `bug-kN-TITLE.md` has one bug that was known at 54dce99 or found later: who found it, its cause, its fix or the attempts at one, and its test. The README lists the [open ones](../README.md#known-issues).

- [What those fixes cost in speed](cost-of-fixes.md)
- [Leads that were not run, and limits of fixes](open-leads.md)
- [Leads that were no bugs](settled-leads.md)
- [Contradictions in the manual](contradictions.md)

## Testing and measuring

- [The real protocol code runs on a seed](simulator.md)
- [Each rule is removed to show that a test fails](mutations.md)
- [Real processes are judged by what their clients saw](fault-suite.md)
- [The upgrade is tested against the released commit](upgrade-test.md)
- [Pauses of the test binary expose intermittent failures](intermittent-failures.md)
- [How the benchmark generates load and checks it](benchmark.md)
- [Refusals, locks and request ids need a cause in the history](benchmark-can-fail.md)
- [The targets for one machine, and what was measured](measurements.md)
- [The figures that the second release published](second-release-figures.md)
- [The third release against the second, on one machine](third-release-figures.md)
- [A fair set-up for Valkey and etcd](peer-setup.md)
- [The commit that later ones are compared with](baseline.md)
- [A check of the promises that shares no code with the tests](independent-check.md)
