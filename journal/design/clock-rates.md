# Leases run on the raw clock

Rules M2, M3 and T1.

## Problem

The leader waits for a lease plus 5%. Go's monotonic clock is `CLOCK_MONOTONIC`, which a time daemon slews. With chrony's default rate of 8.3%, a cut-off owner
read a replaced value for up to 12 ms, in 9 of 10 runs with scaled clocks.

The limits in `kernel/time/ntp.c` add up:

| Source | Limit |
|---|---|
| `ADJ_TICK` | 10% |
| `ADJ_FREQUENCY`, and `adjtime` | 0.05% each |
| `ADJ_OFFSET`: 0.5 s, of which a quarter in the first second at time constant 0 | 12.5% |
| The same with a PPS signal, which applies all of it in one second | 50% |

So two clocks can differ by a factor of 1.226 / 0.774 = 1.58, or 4 with PPS.

## Options

| Option | Cost (computed) |
|---|---|
| The member counts 85% of its lease | Covers only `ADJ_TICK` |
| The member counts 66% | A lease lapses when a grant is 150 ms late instead of 290 ms, so reads go to the voters early in an overload. PPS is not covered |
| The leader waits 58% longer | A lost machine takes 0.63 s instead of 0.42 s. PPS is not covered |
| Read `CLOCK_MONOTONIC_RAW` for every lease check | A system call in each local read, because Go uses the vDSO only for its own clocks |
| **Read it every 0.5 ms, and extrapolate with the slewed clock** | One atomic load for each reading. The error is below 1 ms at any of these rates |

The last also takes slews out of grace periods, request ids and cluster time, which each have a margin of their own, and it changes no message.

## What the first design missed

- The wall clock is the lease's defence against a suspend, and is slewed too. A slew of -22% would hide a suspend of 90 ms. Each instant therefore carries its accumulated slew.
- Raw and wall clocks drift apart, and T3 took a difference of 1 s for a jump. Without a leader, a node at 50 ppm would have stopped serving after six hours. The same field excludes that.
