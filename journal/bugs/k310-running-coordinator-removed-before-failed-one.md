# K310: the leader removed a running coordinator before a failed one

State: fixed

**Found by** a model, as a tester, before any release had it. Of five nodes in zones of 2, 2 and 1, one was killed, and a second as soon as the first was expelled. The three others had no leader.
Another model found the same after the crash of one zone (K293).

**Cause.** The expulsion lowered the target from five coordinators to three (M17). An exit is reported in 20 ms, long before a Raft voter counts as suspect or dead, so the leader chose the surplus by zone, among running voters.
A drain and a demotion lowered the target in the same way.

**Fix.** Draining voters go first. A running voter goes only while all voters are members, and a running fifth only if it has a successor or one zone has the majority. Among four, an absent voter goes at once.

**Measured** on the membership protocol: every ordered pair of nodes, each with a crash, a pause or a drain. The cells count the orders that leave no leader, by the time from the first node's departure to the second failure.
At 1 s, no order does in either version.

| Zones | Orders | 54dce99, at once | Now, at once | 54dce99, 0.1 s | Now, 0.1 s |
|---|---|---|---|---|---|
| 1, 1, 1, 1 | 108 | 27 | 48 | 24 | 0 |
| 2, 2 | 108 | 30 | 48 | 27 | 0 |
| 2, 1, 1 | 108 | 28 | 24 | 24 | 24 |
| 2, 2, 1 | 180 | 28 | 0 | 24 | 0 |
| 3, 2 | 180 | 26 | 0 | 24 | 0 |
| 2, 2, 2 | 270 | 28 | 0 | 24 | 0 |

**Cost.** Four coordinators survive no two simultaneous failures, while three among four nodes survived those that included the fourth node. In return, they restart without any one node (K71).
A slow node among five stays a coordinator, though not the leader. One of four coordinators that restarts after a crash gets a new Raft ID.

**Tests.** `TestCoordinatorChangesKeepToleranceOfFailures`, `TestLeaderSurvivesCrashesOfAnyZone`, `TestDemotedCoordinatorOfFiveStaysWithoutSuccessor`, `TestFiveCoordinatorsShrinkIfOneZoneHasMost`.
`TestThrottledNodeLosesRolesAndKeepsHandles` has a sixth node, as the successor.
