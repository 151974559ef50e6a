# K294: during a roll, the loss of one zone left no leader

State: fixed

**Found by** a model, as a tester, before any release had it. With two of three zones upgraded from 54dce99, the leader's zone was lost. A node of 54dce99 won the election, and removed a running coordinator.

**Cause.** An upgraded leader raised the coordinators to five in format 4. Below 50 members, a leader of 54dce99 shrinks them to three, and a new leader suspects nobody yet.

**Fix.** Below 50 members, a cluster keeps three coordinators until its format is 5 (M17).

**Cost.** Until then, a restart of all nodes needs all three coordinators, as in 54dce99 (K71).

**Test.** `TestCoordinatorsGrowOnlyAfterRoll`.
