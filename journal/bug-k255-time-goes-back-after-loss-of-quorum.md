# K255: cluster time goes back after a loss of the Raft quorum and a full restart with slow clocks

State: open

**Found** by a model, while it fixed K2. It takes three faults in a row: the coordinators cannot commit, then all nodes restart, and most coordinators' clocks are behind.
Cluster time then starts up to the length of the first fault below a time that was used. Deadlines pass late. None passes early, and no timed id applies twice (O22).

**Why no fix is complete.** Members serve without a leader (T5), so a time can be used by nodes that are all absent at the restart. The others then have the same disks and clocks as if it had never been used.
Only stopping without a leader, or waiting for every former member, would close that, and each breaks a promise of availability.

**Not tried.** Each member could store its estimate while it has no leader, and report it when it joins. That would cover the members that return before the time is set.

**Test.** `TestFullRestartAfterLossOfQuorumNeverSetsTimeBack`, which is expected to fail.
