# Starting cluster time from synchronized clocks

## Problem

After a restart of all nodes, T6 chose a start from wall clocks, boot clocks, stored estimates and a committed lead. Each fix of one case broke its mirror image, and six bugs stayed open: K255, K256, K494, K610, K744 and K745.
Their proofs showed that two different histories give the same disks and clock values. They omitted one input: the kernel knows whether a time daemon has synchronized its clock.

## Decision

One pure function, `chooseStart`, starts the time at a synchronized majority, and otherwise waits. It replaces the bounds by boot clocks, stored estimates, the committed lead, the sum of corrections and the wait for an absent clock.
Its test enumerates up to four voters with 64 kinds of clock and five with 36, two outages and three flags, 26 million cases, and compares each result with the true time.

| Option | Outcome |
|---|---|
| Read `STA_UNSYNC` | Rejected. chrony clears it only with `rtcsync`, but always sets the maximum error. systemd's `NTPSynchronized` also tests that error against 16 s |
| Commit two flags for the whole cluster | Rejected. A host whose clock was always 30 s behind could not be told from one that refutes a jump. The commit has each voter's offset and state |
| Without daemons, require agreement within 1 s | Rejected. Such clocks drift by seconds, and a hardware clock has whole seconds, so an ordinary power cut would need an operator. The limit is 10 s, at which the status is already `degraded` |
| Without daemons, follow any majority | Rejected. It reopens K3, in which two of three clocks are ahead. A lower clock that was right makes the cluster wait |
| Wait whenever most clocks were wrong | Rejected for one host without a daemon. A laptop's virtual machine is paused every night, which leaves cluster time hours behind. It continues from the committed time and its boot clock |
| Keep the unit's wait for NTP | Deleted. It delayed hosts without a daemon by two minutes |

`roamkv dev` accepts the clocks by itself, so a laptop that has a daemon but is offline starts too.

## What failed

- The first version had no boot clocks at all. Without time daemons, a common jump during an outage then passed deadlines early even without a reboot ([K920](../bugs/k920-jump-without-reboot-starts-early.md)), and one host with a wrong clock ignored the outage ([K921](../bugs/k921-one-host-ignores-outage.md)). The boot clock returned as one more input of the function, with no record on a member's disk.
- The wait for further clocks first counted from the election. But the former members' leases must expire before any node joins, which took 0.87 s of a timeout of 0.8 s, so the refuting clock came too late. It now counts from the first majority of readings.
- The guess that a sandbox only refuses the query was wrong. Under `SystemCallFilter=@system-service` without `SystemCallErrorNumber`, as in the released unit, `adjtimex` ends the process with `SIGSYS`.
  So a process with a seccomp filter first tries the call in a forked child. Executing the binary again was no option for a library.

## Cost

A restart of all nodes waits for NTP, and needs an operator if that stays down. A coordinator makes two system calls for each renewal, and the commit grows by about 30 bytes and a name for each voter.
Members without a leader no longer sync their logs once a second.

A cluster that is still in format 5 lacks boot clocks: if all its clocks jump ahead together during an outage, deadlines pass early. Without time daemons, clocks within 10 s of each other can move a start by that much.
