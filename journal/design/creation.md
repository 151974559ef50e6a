# Creating a cluster so that no old disk can create it again

## Problem

The bootstrap node began as the only Raft voter and promoted the others. No quorum can confirm a disk from that time, so a sole Raft voter waited for
*witnesses*: as many other nodes as the cluster began with, preferably its seeds. Two ways to fork remained. New, empty nodes in the bootstrap node's join list
looked exactly like the initial ones (the simulator found this in a million schedules, and was then changed to avoid it). And the bootstrap node
of a one-node cluster that had grown ran alone on its old disk, unless someone had given it join addresses.

A first start and a restored start have the same disk, so only something else can tell them apart: the names of the other nodes, the configuration, or an act of the operator.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| A permit on the disk that the first start consumes | An image taken between `init` and the first start still has it, and provisioning is when images are taken |
| A permit that expires | Narrows the window, and makes safety depend on the wall clock |
| `init` as a request to a running node, never resumed after a restart | Right, but it needs the HTTP port and its password at creation, and a second `init` after any early crash |
| Witnesses by name | Right, but needs a new record on disk and keeps all the special cases of a sole Raft voter |
| Record the join addresses at creation | New machines reuse addresses |
| **Name the first coordinators, and make all of them voters in the first log** | Chosen |

The chosen rule needs no mechanism of its own. M6 already lets a coordinator with an empty disk recover under its name, and already makes a coordinator
with an old disk wait for the others. A cluster of several nodes now never has a sole Raft voter. The witnesses, the count of answered seeds, the
pause of map changes until the second voter, and the limit on joins until then were deleted. The format on disk is unchanged.
The cost is one more argument of `init`. A fork now needs old or empty disks under all the first coordinators' names at once.

## A cluster of one node no longer grows

It could grow if its configuration had join addresses, which would stop an old disk from running alone. But a machine's snapshot restores the
configuration with the disk, and that state equals a legitimate restart in every bit. So a cluster of one node admits nobody, and moves to more nodes by backup and restore.

## Found on the way

- A second creation gives the bootstrap node another first snapshot with the same index and term. If it came after another coordinator had recovered the first one but before
  any election, each kept its own. The bootstrap node's log now loses ties (`TestRaceSecondCreationPrecedesFirstElection`).
- Formation's timing changed, and `TestMassSilenceGetsAnotherLeasePeriod` failed. It had passed by the luck of its renewal phases. When the members of a mass silence returned one by one,
  the last no longer counted as part of a mass and was expelled at once. Each now keeps the extension (`TestLastMemberOfMassSilenceKeepsItsExtension`).
