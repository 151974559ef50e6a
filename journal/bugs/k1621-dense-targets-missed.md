# K1621: a dense cluster misses its steady targets

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** A write's p99 is 367 to 472 ms, and a takeover's 260 to 405 ms (target: 40), with 2.1 cores (1.5) and 4.0 GB (2.5). After a pause of 3 s, a node's devices need 6.1 to 11.5 s more (5). With a million devices on each node, one run left 2.2 million operations unfinished. See the [fleets](../measurements/fleets-fifth-release.md) and the [dense operations](../measurements/dense-operations.md).
- **Now.** In [two runs](../measurements/dense-fleet-sixth-release.md), a write's p99 was 115 and 990 ms, and a takeover's 185 and 386 ms, with 1.7 and 2.2 cores and 4.0 to 4.2 GB. The worse run had 21 machines that lost over a fifth of their time.
- **Cause.** Not traced beyond those entries.
- **Test.** None. It is a target of speed. The workloads `dense-fleet-crash`, `dense-pause-6`, `dense-drain-6` and `dense-double-6` show it.
