# Leads from the fixes that followed 581ae35d

Models noted these while they tested that release and those fixes. None has a test, and none a reproduction unless it says so.

## Seen once

- Simulator seed 7100156 at c71b2877: a one-node cluster refused acquires at its memory limit until the end (P5). Not traced.
- Simulator seed 7301950 at f930e5c7: a sealed log stayed blocked. The schedule seems to have destroyed all three of its disks, which would be a fault of the injector.
- SIGTERM to all nine nodes at once took the drain's 60 s, in one of two such stops.
- `TestRollingUpgradeToNextFormat` failed with a late acquire during a drain, while four fault tests shared four cores.
- The history checker missed its own bounds three times on 581ae35d: one error during a drain, and two stalls of 1.19 s.
- With five of six coordinators lost, one of two runs was not ready in time, on a loaded machine.
- With 4 MiB freed on disks that 581ae35d had filled, 2 of 1,348 reads timed out. With 3 MiB added to 64 MiB under load, the disks failed again; 12 MiB sufficed.

## Measured

- `restore --prefix` reads 1,024 existing records at once, outside the HTTP budget: a node with a limit of 64 MiB grew to 242 MB. It also shows each existing key in the feed as a change.
- With request ids, 41 `GETEX` of a value of 100 KB fill the record's log, and its writes with ids get `TRYAGAIN` for 40 s.
- If every coordinator has lost its disk, the status advises empty nodes, but only a restore helps.
- `Locate` of a record with 200 takeovers a second timed out in 1 of 280 calls ([K1531](k1531-scan-misjudges-takeover.md)).

## From the code

- Two emptied holders beside an undetectably old one revert an owner log without a report ([K1700](k1700-empty-disks-hide-old-disk.md)).
- After the loss of the coordinators' log, epochs can repeat, so a new loss may not exceed the one that a standby has accepted.
- A new mirror of a v0.5.0 source stops even after an interrupted first copy, and `--accept-source-loss 0` then covers later losses too.
- The pages of a mirror's full copy do not shrink on a slow link.
- `State.PeakMemberCount` counts ephemeral members and never falls, so a burst above 192 would lengthen the lease permanently. A test reached only 180.
- If over a third of the members are slow ephemeral ones, they may hide every slow owner. The root of the absence lists and the forwarders of maps can be ephemeral.
- `roamkv roll` never proceeds in a cluster that awaits a restore.
- In the session clients, a call by key that keeps retrying can delay its session's continuation, one handler that never returns stops all events, and a timeout above 40 s can end in `request id expired`.
- Both gateway examples write a pushed value with a newline as two lines.

## Not tried

- Checked load above 125 members, the renewal of a home term on processes, and an hour of purges under faults or in a standby.
- The fixes for full disks on a file system other than tmpfs, and those for sessions during a roll.
- redis-py 8.
