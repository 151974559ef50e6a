# K1566: a dense crash at peak misses its targets

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** On 48 machines, 99% of the devices write again after 3.3 to 4.0 s (target: 3), and all after 7.3 to 12.5 s. The other records' p99 is 5.0 to 9.9 s, with over 200,000 errors. Six nodes on 32 idle cores, with skewed keys and deadlines of 5 s, gave the others a p99 of 9.9 to 17 s.
- **Now.** On 48 machines, 99% need 3.2 and 3.3 s, all 3.8 and 4.05 s, and the others' p99 is 2.3 and 3.1 s. In `dense-6`, 99% need 4.7 to 5.2 s, and 4.6 to 7.2 s with more skew and deadlines. A write takes 48 µs of CPU, as before, and a takeover after a crash 107 µs instead of 124.
- **What stands in the way.** On 48 machines, [the slowest ones](../measurements/dense-fleet-sixth-release.md#what-stands-in-the-way). Among six nodes, [one collection](../design/recovery-memory.md#what-remains) on each survivor, and a [flat profile](../design/write-cpu.md) on cores that are nearly all busy.
- **Test.** None. It is a target of speed. The workloads `dense-fleet-crash`, `dense-6` and `write-peak-3` show it, and `BenchmarkTakeovers`.
