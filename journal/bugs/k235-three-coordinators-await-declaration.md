# K235: with three coordinators, one that restarts while another is down waits for it or for an operator

State: open

**Found by** a model, as the part of K21 and K71 that no protocol can fix. It affects three nodes, and three zones of which two have one node each. [K71](k71-absent-coordinator.md) has the proof for a crash of all nodes.

**The proof for a roll.** A stops, and B and C go on. B is lost, and A starts. Suppose that A and C then elect a leader, and that A and B do if C is lost instead. Now cut the link between B and C.
A starts, reaches only B, and they expel C. A restarts on a snapshot from before that, and reaches only C. Both see exactly the first case, and expel B. One old disk has made two leaders.

Favouring one of B and C would fix half of the cases. An exit notice could tell a crashed process from a cut, though not a lost machine.
Either lets A and C commit without B's knowing that A is back. B and C could then no longer restart while A is down: an old disk of C would hide those commits.
That restart is the commoner case, since a service manager starts a crashed process again, so it was kept.

**What ends the wait.** The absent node's return, or `roamkv remove NODE --disk-lost` (M19), which the status advises. A node in a fourth zone, or a second node in two zones, avoids it.

**Tests.** `TestThreeCoordinatorsElectLeaderAfterCrashDuringRoll` is expected to fail. `TestDeclarationEndsWaitForAbsentCoordinator` and `TestDeclarationEndsOutageOfThreeNodes` show the way out.
