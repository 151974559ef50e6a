# K1568: a dense cluster recovers slowly from a power cut

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** On 24 machines, 99% of the devices needed 82 s after a lost zone, and half needed 80 s after a power cut.
- **Now.** In [two runs](../measurements/dense-fleet-sixth-release.md), all devices resumed 20 and 31.5 s after a lost zone, which meets the target of 40 s, but the others' p99 was 12 and 15 s. After a power cut, 99% needed 59 and 74 s, and all 65 and 94 s, against a target of 60 s. Each second run had a slow machine.
- **Causes that are fixed.** Waiting calls timed out and retried ([K1470](k1470-overload-outlasts-burst.md)), the [windows of loads](../design/recovery-windows.md) left processors idle, and the scrub hardly [filled the page cache](../design/disk-reads.md#a-cold-cache).
- **What remains** is [CPU time](../measurements/cold-loads.md#with-wider-windows-cheaper-waiting-and-a-voter-on-every-node). About 20 s pass before the first load, a healthy machine then needs 35 to 45 s for its 520,000 devices, and one that lost 38% to the hypervisor needed 70 s.
- **Wrong guess.** The order of a set's waiting loads hardly mattered.
- **Test.** None. It is a target of speed. The workload `dense-half-power-loss` shows it.
