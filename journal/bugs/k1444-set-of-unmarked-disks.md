# K1444: a power loss at the rise of the format leaves a set without a current disk

State: fixed

- **Found by** the simulator, in seed 4100220922 at d26ff3af. No check of safety failed.
- **Symptom.** A cluster in format 5 lost power while two partitions had two voters. The next leader raised the format, and gave them a set of three other members before it found those dead. Both partitions then waited, with all data intact.
- **Cause.** A node stores its first process only in format 6, so each of those three disks counted as new (R8), and the set had no source although it had never taken a write. R20 postpones only a set of two whose members may be dead.
- **In production** the format rises a minute after the start, long after the dead members are expelled. By the code, it then takes a power loss between the rise and the members' next sync, and a new set without any earlier voter.
- **It needs no roll.** A model, as a tester, showed it on processes with a lease of 10 s: a frozen node misses 42 maps, becomes a substitute, and the power fails. `findDiskEpoch` assumes that every member has stored the epoch of 32 maps ago, so that intact disk counts as empty. A node that joins and becomes a voter in one map does too. The simulator's `damageTwoDisks` was narrowed five times to avoid that.
- **Fix (R8).** A set names no epoch above what its member has reported as durable. A member that has reported no mark becomes a voter only if the set would otherwise lose a copy or a zone, or take a demoted member.
- **Limit.** In that last case, a power loss before the disk's first sync still makes it count as empty. A set of two would need the same disks. So `damageTwoDisks` still avoids unmarked members.
- **Cost.** A new node becomes a substitute one renewal later. A set that a new leader opens before the first renewals names older epochs, and so detects fewer old disks.
- **Tried.** Postponing a set in which no member is a voter or has renewed recently broke the simulator's check of R20, which expects the replacement of a faulty voter in the same map. It was dropped, since it changes failovers and had no run on real processes.
- **Tests.** `TestPartitionRecoversFromPowerLossBeforeFirstSyncOfNewVoter` and `TestSetNamesNoEpochAboveReportOfItsMember`.
