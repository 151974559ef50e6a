# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- In simulator seed 4102002470 at 872c918e, the holders of a log failed twice within half a second, and all three members of one closed set restarted. The partition's copy had not finished 20 s later, so a node was not ready. No check of safety failed, and it was not traced.
- With 100,000 sessions on starved cores, the Python client ended one that should have stayed after a failover, in one of three runs. It may have missed its lease and its grace period, and it was not traced.
- Under injected stalls of single cores, a voter's replacement stayed `late` for 127 s. Only an overload or further signals should keep that beyond 64 s (D6), and neither was shown.
- Some steady runs of nine nodes on a busy host had a p99 of 70 ms to 1.6 s, and none of five runs of 596ef666 did.
- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores. It did not repeat after 59 bursts of kills, pauses, cuts and packet loss, with 5, 6 and 24 processes on four shared cores: no acquire failed later than 0.9 s after a burst.
- A slow node that could not receive and had no watcher was expelled after 5.1 s, against a stated 4 s, on saturated cores. Twenty repeats took at most 2.4 s.
- Two runs of d015576's MQTT example on this library refused connections on overloaded cores. No logs were kept, and four repeats passed.
- In simulator seed 486 at 02d6eba2, a node joined on a new disk and became a voter in the same map. All lost power 4 ms later, before that disk had stored its first process, so it counted as empty (R8). Beside two emptied disks, its sets awaited a declaration. Beside one node that stays down, they would await that node.
- In simulator seed 4100208156 at d26ff3af, two of three nodes lost their disks, and 115 ms later the leader got a false notice of its own exit. The lease table's time had stopped with its rounds, so both still seemed to renew, and it apparently proposed a set of those two (R20).
  That set committed once they had returned, and awaited a declaration (R8). It takes three failures at once. Judging the renewals by the monotonic clock would narrow the window to half a lease.
- In simulator seed 4101071905 at 23de76d3, all nodes became slow together, and two were demoted as `late` after 230 ms, while the usual round trip still was the earlier one (D6). It was not traced further.
- Simulator seed 9700236 at 1d4c0c4f fails the rule of H19. By its trace the rule is too strict: it expects repeats of a report that only answered a locate, for a token whose detach cannot commit.
- Simulator seed 8208658 at 784b98dd fails the rule of O4, the only one of 12,000. An eviction had stopped the record 25 ms before its release, and the rule counts that timeout only from the transfer, which arrived 20 ms later.
- A node of 581ae35d logs "an envelope was not passed to OpenEnvelope" for frames from its own address in its first two seconds. The loopback still opens no envelope.

## From the code

- Without a leader, reclaims to a dead home can fill their window (H27). The handles that were not yet sent then resume only at their first use or on a report.
- A second failed closure does not renew its logged marker, so a plain id that is reused just before the marker is dropped could still commit late (K700).
- Merging lists of exits removes no entry. After a false exit notice, a node that skips maps might take a paused process for exited (K680).
- A member that is expelled during the wait for a removal's map is recorded as removed (K751).
- A later poll of a Unix socket replaces an earlier one, and could so omit an earlier series of pauses (K780).
- K731, K740, K741, K743 and K752 have tests, but no directed run on real processes.
- go-redis 9.0 and 9.1, or any with `DisableIdentity`, have no pipeline budget, so they resend after their own `ReadTimeout`, as other clients do (K711).
- A certificate from `openssl -days 3651` has roamkv's own period of validity, so the status would misdate its issue by a day (K722).
- Each move of a record carries its request log. With frequent acquires and a growing log, their rate fell from 455 to about 200 a second in 10 s.
- The order of `ROAM.DEPARTURES` differed between nodes in two simulated runs, probably after a skipped map. The manual promises no order across nodes.
- Two runs of the history checker on heavily overloaded cores missed its limit of 90 s for a recovery. They were not traced, and later runs of those sizes recovered.

## Stated limits

Of five limits that a model found removable, four were fixed as K1180 to K1183. A limit of format 5 is now the open bug [K1440](k1440-two-failed-acquires-in-roll.md). These remain:

- **With an empty one of three coordinators, a recovery waits for every member (M29).** Storing each position on one more node would let it do without one. That matters only after three failures at once, with three zones of which two have one node.
  Every replica set there has both of those nodes. So if one of them is the empty one, the absent member's partitions have one current disk, and wait for it anyway (R4). The cost would be a round trip and a sync before each map, which is on the path of every failover.
- **A proxy that delays the rest of a go-redis pipeline** makes its first part run twice. A second model agrees that no server can prevent that, so it is among the assumptions.
  A pause after every write would [cost](k1181-pause-skipped-at-known-size.md) over 90% of the rate, and cover only shorter stalls. The node must answer a complete pipeline within `ReadTimeout`, a stall can last longer, and until then the bytes are the same.
  The resend to another node is then byte for byte a new request.

The status does not say that a plain restart repairs a node whose log was damaged before its checkpoint. One small run of `dense-power-loss-6` on a busy machine took 40 s to become ready, which was not traced.
