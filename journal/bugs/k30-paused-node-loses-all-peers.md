# K30: a node never rejoined if all its peers changed address while it was paused

State: fixed

**Found by** the simulator, once in 260,000 seeds. It was then changed to add that node's address to the others' seeds.

**Cause.** Discovery needs one common address. The paused node knew only former ones, and the leader contacted only members and its own seeds.

**Fix.** The Raft state keeps the addresses of the last 256 members that were expelled without a known exit, for a day. The leader announces itself to one of them in each lease. The simulator's extra seed is gone.

**Cost.** One attempt to connect per lease for a day after a machine is lost. Before format 5, snapshots omit the list. A node that stays away for longer than a day, while all others move, still needs a restart with a current `join` list.

**Tests.** `TestPausedNodeRejoinsAfterAllAddressesHaveChanged` and `TestFormerAddressesExpire`.
