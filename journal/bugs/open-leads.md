# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- In simulator seed 98002902 at f4bc7d93, a partition never served again. A delayed join request of a node that had drained and left for good made it a member and a voter. Before that set was copied, a second member's disk was corrupted and the third crashed. The set then awaits a declaration of the absent node's disk (R4), which the simulator's operator does not make. No check of safety failed.
- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores. It did not repeat after 59 bursts of kills, pauses, cuts and packet loss, with 5, 6 and 24 processes on four shared cores: no acquire failed later than 0.9 s after a burst.
- A slow node that could not receive and had no watcher was expelled after 5.1 s, against a stated 4 s, on saturated cores. Twenty repeats took at most 2.4 s.
- Two runs of d015576's MQTT example on this library refused connections on overloaded cores. No logs were kept, and four repeats passed.
- In simulator seed 486 at 02d6eba2, a node joined on a new disk and became a voter in the same map. All lost power 4 ms later, before that disk had stored its first process, so it counted as empty (R8). Beside two emptied disks, its sets awaited a declaration. Beside one node that stays down, they would await that node.

## From the code

- A second failed closure does not renew its logged marker, so a plain id that is reused just before the marker is dropped could still commit late (K700).
- Merging lists of exits removes no entry. After a false exit notice, a node that skips maps might take a paused process for exited (K680).
- A member that is expelled during the wait for a removal's map is recorded as removed (K751).
- A later poll of a Unix socket replaces an earlier one, and could so omit an earlier series of pauses (K780).
- K731, K740, K741, K743 and K752 have tests, but no directed run on real processes.
- go-redis 9.0 and 9.1, or any with `DisableIdentity`, have no pipeline budget, so they resend after their own `ReadTimeout`, as other clients do (K711).
- A certificate from `openssl -days 3651` has roamkv's own period of validity, so the status would misdate its issue by a day (K722).
- Each move of a record carries its request log. With frequent acquires and a growing log, their rate fell from 455 to about 200 a second in 10 s.
- The order of `ROAM.DEPARTURES` differed between nodes in two simulated runs, probably after a skipped map. The manual promises no order across nodes.
- With counters of 5 bits in the simulator, the renewal of a home term (M24) seemed to starve while every pass of the planner changed the map. A real term has 2^27 sequences left when its renewal is due.
- Two runs of the history checker on heavily overloaded cores missed its limit of 90 s for a recovery. They were not traced, and later runs of those sizes recovered.
- The simulator's check of H19 misses a copy that is kept after a load of headers (R22), and its checks of B10 and R22 miss the loads that B18 delays.

## Stated limits

Of five limits that a model found removable, four were fixed as K1180 to K1183. These limits remain:

- **With an empty one of three coordinators, a recovery waits for every member (M29).** Storing each position on one more node would let it do without one. That matters only after three failures at once, with three zones of which two have one node.
  Every replica set there has both of those nodes. So if one of them is the empty one, the absent member's partitions have one current disk, and wait for it anyway (R4). The cost would be a round trip and a sync before each map, which is on the path of every failover.
- **In format 5, two failed acquires can cause the first one's loss event (H25).** Two simulated schedules showed that during the rise of the format. The first acquire's node lost the record before it could discard its token, and the second loaded that token and took it for delivered.
  The record cannot say otherwise in format 5, and a discard that arrives after the rise cannot hold up the event. The simulator allows this only for an acquire of format 5 whose record was loaded again.
- **A proxy that delays the rest of a go-redis pipeline** needs a pause after every write, which [costs](k1181-pause-skipped-at-known-size.md) over 90% of the rate.

The status does not say that a plain restart repairs a node whose log was damaged before its checkpoint. One small run of `dense-power-loss-6` on a busy machine took 40 s to become ready, which was not traced.
