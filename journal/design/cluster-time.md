# Cluster time

## Problem

Each node compared deadlines with its own wall clock. A voter whose clock was ahead hinted at records that it did not own, was granted
them, and deleted them. In the simulator, a node without clients that was 2 h ahead for 3 s deleted 65 of 300 records with a 1 h time to
live. A held lock went to a second holder the same way, and the status said healthy.

## Options

| Option | Outcome |
|---|---|
| Warn, and stop expiry on a node that is far from the median | Not built. The node still writes wrong deadlines, and learns of a step only after it has acted on it. |
| Use the median wall clock in every grant | Not built. The median jumps: with one slow clock of three, by the whole error whenever another node restarts. |
| Let the leader keep the time and only slew it | Built, as T1 to T8. |

## Decisions while building

**All jobs wait on an unsynchronized owner**, not only those with deadlines. Nearly every write has one somewhere: a forwarded batch, a
tombstone's generation, a detached token. One check in `canExecute` and one before a write cover them, and an assertion guards the rest. The
price is that a node whose clock steps while there is no Raft quorum serves nothing until the quorum returns. Its records can still move.

**A grant bounds the estimate instead of replacing it.** Taking the grant's time on arrival sets a node back by 250 ms after a 250 ms pause,
and shortens its next locks by as much. The estimate now moves only as far as the round trip requires.

**Delay was still an error in three places**: a first grant, the renewals from which a new leader continues, and the coordinators' clocks at
a restart. With 40 ms links and exact wall clocks, cluster time was 82 ms late, which is worse than the wall clocks that it replaced. A local
reading now wins if the delay explains the difference, and the error is under 10 ms (`TestMessageDelayAddsNoTimeError`).

**The slew uses each member's own offset**, its wall clock minus its estimate from the same reading. Comparing at the leader would count
queueing as a slow clock, so time would run slow in overload and fast afterwards. That feedback is up to two renewals old, so it is damped.

**The operator's step has two phases.** Grants reach the members up to 100 ms apart. After a step back, a record that was given a deadline
under the new time and moved to a node with the old would expire at once. The leader therefore ends every estimate first. It also commits a
lower time before granting it, or a full restart would undo the step.

**The step is measured again when it ends.** It first added the median offset to the leader's time. Offsets are relative to the members'
estimates, which lack the latest slew, so that slew was applied twice: 6 of 172,359 random schedules ended 2.5 to 5 ms ahead of exact
wall clocks. In a seventh, the step counted the renewals' delay as an offset and set the time 1.3 ms back, and the slew then overshot. The
leader now corrects for that delay, and takes the wall clocks from the answers to the first phase (`TestStepDuringSlewEndsAtWallClocks`).

**Absolute expiry times are refused by the upper median.** With the lower one, a single slow clock of two would refuse them for ever.

**The coordinators' wall clocks travel with Raft messages**, not renewals, because a coordinator need not be a member.

## Checks

The history's tolerance for expiry used to be the configured skew, which would now be hours. It is the measured spread of cluster time
instead, and a separate invariant bounds that spread. The first random schedule that caught each mutation, at the time of writing:

| Mutation | Seed |
|---|---|
| Deadlines use the wall clock | 4 |
| The slew has no limit | 52 |
| Time starts at the leader's wall clock | 606 |
| An unsynchronized owner reads a record with a deadline | 884 |

## Cost

A local read gains one atomic load and one indirect call. `Handle.Get` of one cached record, alternating four times on a busy 32-core
machine, took 102, 104, 103 and 101 ns in 57e5915, and 107, 113, 108 and 121 ns with cluster time and the other changes since. It allocates nothing.

## Left open

A full restart trusts a majority of the coordinators' clocks, and a cluster of one its only clock: an outage cannot be told from a clock that
is ahead. Linux's `CLOCK_BOOTTIME` would tell a suspend from a step, but Go's clock does not read it, and a third reading would slow every read.

After a suspend, the slew can put the leader ahead of exact wall clocks by as much as most estimates lag the leader's time. With three nodes,
the lead was 3.4 ms at most after both followers were suspended for 150 ms. After all three were, on 20 ms links, it settled at 20 ms. The
simulator [accepts that lead](simulator.md#stale-reports-and-the-slews-lead), but only 1 ms of any other: a wider limit would have hidden the step's overshoot.
