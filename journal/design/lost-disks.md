# Recovery from too few disks

## Problem

After a full outage, two nodes of three started before their volumes were mounted. The third had missed the last write. The cluster became healthy with the old value and no warning, and then treated the two good disks as old. An absent node needed a declaration; an empty one needed none.

With five nodes, an emptied node also reported ready while its partitions waited for a second node. An operator who then emptied that one lost writes in 8 of 9 runs.

## Options

| Option | Result |
|---|---|
| A read quorum of current disks, less the number declared lost | Not built. With A and B empty, a declaration for A alone would discard a write that B's disk could still bring back |
| **A read quorum, or else a declaration for every other disk** | The rule for an absent disk. A single empty disk still needs nothing |
| The leader alone knows which disks block | It did already, and nothing showed it. The list is now in the map, at the cost of up to two more epochs in such a recovery |
| Not ready only if the node's own disk is detectably bad | Not built. A disk that is old by minutes looks current, so the next loss would still be silent |

## What the rule for partitions missed

In a cluster of three, the two empty nodes are coordinators too. They recovered the Raft log from the lagging third and extended it. When the true disks returned, two histories had the same epochs. `TestReturningDisksRecoverEveryWrite` shows it under the mutation "M6 an empty log needs no declaration". So M6 has the same rule.

- There is no leader to commit that declaration. It goes to the node with the empty disk and lasts as long as its process, so it cannot apply to a later loss.
- First coordinators begin empty by design. The leader now records one's zone only after it has stored the log, which tells "never had a log" from "lost it".
- A wiped coordinator could be ready before the leader had replaced it. Wiping the next would then have needed declarations, so readiness waits for that too.

## Cost

After a full outage with one node absent, the nodes that share partitions with it are not ready until it returns or is declared lost. They serve the other partitions meanwhile.

## Two zones

With voters in zones x, x and y, `disk` durability let x alone acknowledge. It now has the rule of `memory`. If y's voter fails in such a layout, writes wait for its expulsion and the shrink to x, x. Three zones are unaffected.
