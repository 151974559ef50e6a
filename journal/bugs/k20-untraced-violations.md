# K20: one benchmark run had 224 violations

State: fixed

- **Found by:** the benchmark's checker, which a model ran.
- **Symptom:** at f2e06e9, one run of `steady-24` reported 224 violations. Their classes are unknown.
- **Cause:** not traced. The guess is a suspended guest, which the checker then mistook for lost locks.
- **Tried:** about 2,800 [later runs](../design/fault-suite.md#one-run-with-violations) had none. Three more, with 12 nodes at 10,000 operations/s for 8 s on 4 cores, had none either.
- **Closed,** without a proof, because the report is lost. That commit preceded cluster time, and only wall clocks that stepped forward gave similar violations. T1 has removed that cause.
- **Test:** `TestLockLastsItsTimeWhicheverClocksStep`.
