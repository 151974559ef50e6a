# Damping a hot record

## Problem

Fifty nodes use one record. If every operation moves it, each node waits for the other 49 to have their turn, and each turn costs a
handover and a commit.

## Options

All figures are single runs of 5 s of `workloads/hot-peak-50.json` at the given rate: increments only, 50 processes, disk durability,
on a shared 32-core machine with a load average of 19 to 93. Latencies are therefore pessimistic; moves are not affected. Every
run had an exact count, and every node completed all its operations. The first two options were build overlays of `damping.go`,
`origin.go` and `handover.go`.

| Option | Increments/s | Moves/s | p50 | p99 |
|---|---|---|---|---|
| Always move | 200 | 199 | 3.5 ms | 15 ms |
| | 500 | 438 | 11 ms | 74 ms |
| | 5,000 | 314 | 86 ms | 169 ms |
| | 200,000 | 165 | 170 ms | 415 ms |
| Fixed hold time of 100 ms, forwarding meanwhile | 5,000 | 9.6 | 4.3 ms | 11 ms |
| | 200,000 | 8 | 48 ms | 154 ms |
| **Adaptive forwarding (O12)** | 5,000 | 0.8 | 7.8 ms | 20 ms |
| | 100,000 | 0.8 | 7.0 ms | 19 ms |
| | 200,000 | 0.8 | 30 ms, 15 ms | 98 ms, 45 ms |

The rows for 200 and 500, the adaptive row for 5,000 and the last figures for 200,000 include the pacing of sockets, which adds up to 1 ms a hop.

## Findings

- **Always moving does not collapse in throughput.** That was the expectation, and it is wrong here: a node runs its whole local queue
  with one commit when the record arrives, so any rate is served, a round of the 50 nodes late. What saturates is the move rate, at
  300 to 450 a second. The options can only be compared under a latency bound. With p99 under 20 ms, always moving serves between 200 and
  500 increments/s, and adaptive forwarding 100,000.
- **A fixed hold time is nearly as good on this traffic**, and the machine's noise exceeds the difference. Forwarding in batches gives
  the gain, not the rule for moving. But its ten moves a second buy nothing when no node dominates. Each one interrupts all 50
  origins and carries their stored results, and by construction it also takes the record from a node that sends most of the traffic.
- **Adaptive forwarding** makes its four free moves and then none. It is the default.

A read-mostly record (10% writes) served 200,000 operations/s with a p99 of 22 ms. With its owner killed at 5,000 increments/s, the slowest
operation on the record took 0.55 s, and 0.86 s in an earlier run at a load average of 66.

## Not tried

Read leases for other nodes would make a read-mostly record local everywhere, but each write would have to revoke 50 of them.

## On an idle machine

One run each. At 5,000 increments/s (`hot-writes-50`) the p99 was 18.6 ms with 0.7 moves/s. Other records' writes had a p99 of 7.1 ms,
against 5.4 ms without the hot record (`hot-baseline-50`). At 200,000 increments/s the p99 was 21.5 ms.
