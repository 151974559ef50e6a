# The fixes for lost data and full disks, against 581ae35d

Each commit ran three times, alternately, on a guest with 32 cores of an AMD EPYC, with `roamkv bench` at its defaults. The tables have medians and ranges. All runs had 0 violations, false expulsions and unfinished operations.

| At 23616543 | 581ae35d | With the fixes |
|---|---|---|
| `laptop`: resume, s | 0.25 | 0.25 |
| `faults-24`: operations for each CPU second | 7,437 (7,279 to 7,438) | 7,395 (6,978 to 7,574) |
| There: a write's p99, ms | 15.5 (15.4 to 18.6) | 15.6 (15.5 to 17.2) |
| There: resume after the first crash, s | 0.33 (0.32 to 0.35) | 0.37 (0.35 to 0.41) |
| There: resume after a pause of 3 s, s | 0.76 (0.74 to 0.77) | 0.76 (0.74 to 0.82) |

The first crash was 10% slower, and the ranges barely overlap. The other two crashes of that workload had medians of 0.41 and 0.37 s before, and 0.43 and 0.34 s after. That was not traced.

An earlier series, at 09ec3b53, lost about half of its processor time to other guests, so it shows only that nothing collapsed:

| | 581ae35d | With the fixes |
|---|---|---|
| `write-peak-3`: operations for each CPU second | 16,247 (13,915 to 17,762) | 14,599 (14,395 to 15,245) |
| `crash-24`: resume, s | 0.74 (0.61 to 0.90) | 0.63 (0.47 to 0.76) |

No dense workload was run. The fixes that may cost there are a drain's write for each handle ([K1532](../bugs/k1532-drain-postpones-detachment.md)), and the larger budget of copies beside takeovers (K1553).
