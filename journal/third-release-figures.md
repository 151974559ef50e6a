# The third release against the second, on one machine

The [manual](../docs/performance.md) has one commit's figures. This entry compares them with the second release, `d015576`, and keeps every sample.

## Earlier series

These ran on the same kind of guest, before the last changes. Each pair is `d015576`, and then the later commit.

| Commit | Case | Figures |
|---|---|---|
| `39c0755`, one run | `steady/roamkv` | 11.8 and 8.7 cores; write p99 6.9 and 11.8 ms |
| | `costs/go` | 11.3 and 8.8 cores; 114 and 172 MB resident; 108 and 124 MB of disk |
| | `costs/resp`, `costs/large` | 16.1 and 13.8 cores; 5.5 and 5.5 |
| | `faults/voter`, `faults/freeze` | Resumed after 0.28 and 0.36 s; 0.61 and 0.60 s |
| | `faults/zone` | 2.6 s, for the later commit alone |
| | `overload/storm`, `overload/burst` | 132 and 124 thousand a second; 255 and 218 |
| | `small/three`, `small/hot` | 163 and 181 thousand writes/s; p99 7.9 and 6.9 ms |
| `dcd55ca`, three runs | `faults/voter` | 0.27, 0.31, 0.18 s and 0.28, 0.27, 0.22 s |
| | `faults/zone` | 2.50, 1.53, 1.55 s and 2.45, 2.48, 2.13 s. The host withheld 4.4 cores in the first run |
| `dcd55ca`, one run | `sizes/12`, `sizes/96` | 233 and 235 thousand writes/s; 65 and 150 |
| | `sizes/240` | Write p99 3.0 and 2.7 s; resumed after 6.8 and 4.4 s |
