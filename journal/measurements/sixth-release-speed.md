# The sixth release's speed against the fifth, on one machine

A dense node's crash ends sooner and its takeovers cost less CPU, but all three targets were missed. A saturated write costs what it did.

## Against v0.5.0

The commits took turns, three times, on an otherwise idle guest of 32 AMD EPYC cores, each with its own `scripts/bench-figures ./roamkv CASE --runs 1`.
Cells list all runs in order. The samples are `samples-581ae35d.txt` and `samples-a62c01fc.txt` in [reports/](reports).
No workload had a violation, a false expulsion, a lost handle or an unfinished operation.

| Figure | `581ae35d` | `a62c01fc` | Target or result |
|---|---|---|---|
| `dense/crash`: until 99% write again, s | 11.6, 6.9, 6.7 | 5.2, 4.9, 4.7 | 4: missed |
| Until all do, s | 16.6, 7.5, 7.4 | 5.4, 5.0, 4.8 | Better |
| p99 of the connected devices, ms | 6,710, 1,280, 1,950 | 872, 1,140, 671 | Better |
| The variant below: until 99% write again, s | 8.2, 7.8, 6.7 | 7.1, 7.2, 4.6 | The ranges overlap |
| Until all do, s | 8.3, 7.9, 7.0 | 7.2, 7.3, 4.7 | The ranges overlap |
| p99 of the connected devices, ms | 1,280, 1,540, 805 | 604, 872, 638 | The ranges overlap |
| `saturated/writes`: thousand writes/s | 260, 295, 294 | 295, 275, 292 | No change |
| CPU for each, µs | 56, 49, 46 | 48, 51, 48 | 30: missed |
| CPU of a takeover after a crash, µs | 130, 124, 124 | 106, 111, 107 | 50: missed |
| Its allocations | 29, 29, 29 | 18, 18, 18 | Better |
| `steady/roamkv`: cores | 11.4, 10.7, 9.9 | 10.4, 10.9, 10.0 | No visible cost of 24 voters instead of 12 |
| A write's latency, p99, ms | 16.7, 15.0, 14.9 | 15.3, 15.2, 15.0 | No change |
| `faults/voter`: until all write again, s | 0.27, 0.24, 0.32 | 0.25, 0.27, 0.25 | No change |
| p99 of the others, ms | 90, 81, 122 | 101, 116, 108 | Perhaps worse: the run of 122 had 5.4 stolen cores |
| `small/go`: a write, p50, ms | 0.63, 0.65, 0.73 | 0.60, 0.64, 0.62 | The ranges overlap |

The hypervisor also withheld 0.7 cores in the first `dense/crash` of `581ae35d`, and at most 0.3 in the other runs. The variant and the takeovers are:

```sh
scripts/bench-variant ./roamkv workloads/dense-6.json seed=7 zipf_exponent=0.8 call_deadline_s=5 --gomaxprocs=8
go test ./internal/testing/benchmark -run '^$' -bench 'Takeovers/crash=true' -benchtime 100000x
```

## The other dense cases

Only `a62c01fc` ran these, on a second guest, with no violation, false expulsion or lost handle, and at most 0.4 stolen cores.
The earlier figures are those that v0.5.0 published, from another guest, so small differences mean nothing.

| Figure | `73fe86a8` | `a62c01fc` |
|---|---|---|
| `dense/zone`: until all write again, s | 12.0, 12.9, 16.4 | 13.3, 7.5, 9.2 |
| `dense/pause`: likewise, s | 14.5, 9.1, 10.2 | 7.5, 9.7, 8.6 |
| `dense/drain`: p99 of the others, ms | 90, 102, 71 | 58, 126, 21 |
| `dense/overload`: thousand operations completed per second | 160, 215, 247 | 200, 267, 361 |
| Unfinished operations | 5,780,000, 5,260,000, 4,180,000 | 330,007, 0, 0 |
| From the burst's end until the backlog is gone, s | Never, never, never | Never, 18.5, 17.6 |
| `dense/restart`: until ready, s | 6.8, 7.0, 7.1 | 6.8, 6.6, 6.7 |
| `dense/offline`: p99 of a first takeover, ms | 39, 19, 20 | 24, 16, 33 |

The manual's other tables were not measured again in full, and keep their earlier commits. Valkey was not run.
