# K887: a burst of handshakes in the application sometimes expels its node

State: fixed

**Found** by `TestBurstOfHandshakes`, which failed once in a whole run. The node was expelled as `silent` about 2 s into the burst, long before the 10 s of M14. It rejoined and kept its handles.

| Six tests side by side, on an otherwise idle virtual machine | Expelled |
|---|---|
| 596ef666 | 1 of 21 |
| a5668b1d | 1 of 21 |

Beside the fault suite, while the hypervisor withheld about half of the time, the burst took about 20 s, which exceeds that limit. a5668b1d was then expelled in 4 of 4 runs, and 596ef666 in none of 4. So the present code may be worse there; that was not traced.

**Cause.** The watcher reported starvation only while the control loop had stopped. A goroutine that a timer wakes runs next, so that loop can keep ticking while a preempted reader or writer of the control lane waits behind the burst. The watcher then sent heartbeats, which excuse nothing unless the member is receiving frames, is slow, or the cluster is overloaded.
This is inferred from the fix's effect. No trace shows the preempted goroutine.

**Failed.** Counting a tick only while no probe goroutine was waiting in the global run queue. A processor polls that queue every 61 goroutines, but its local queue holds 256, so the probe passes now and then while the reader still waits. Nodes were still expelled.

**Fix (M14).** A probe that has waited for 50 ms marks the process as starved for 2 s. Meanwhile the watcher sends starvation notices whenever a grant is overdue.

| Three tests side by side on three shared cores, with 600 handshakes | Expelled |
|---|---|
| Before | 3 of 15 |
| After | 0 of 15 |

**Cost.** Twenty short goroutines a second on a node with a watcher. A starved node that is cut off while its watcher is not stays for up to 10 s.

**Tests.** `TestBurstOfHandshakes` requires again that the node stays. Only a burst of over 9 s may expel it, since M16 excuses it for 10 s. [K1120](k1120-long-burst-expels-node-early.md) is what remains in those. `TestBurstOfRunnableGoroutinesIsStarvation` and `TestStarvedNodeThatTicksGetsNoticesWhileItsGrantIsOverdue` cover the two halves.
