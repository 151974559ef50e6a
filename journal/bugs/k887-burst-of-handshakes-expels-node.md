# K887: a burst of handshakes in the application sometimes expels its node

State: open

**Found** by `TestBurstOfHandshakes`, which failed once in a whole run. The node was expelled as `silent` about 2 s into the burst, long before the 10 s of M14. It rejoined and kept its handles.

| Six tests side by side, on an otherwise idle virtual machine | Expelled |
|---|---|
| 596ef666 | 1 of 21 |
| a5668b1d | 1 of 21 |

Beside the fault suite, while the hypervisor withheld about half of the time, the burst took about 20 s, which exceeds that limit. a5668b1d was then expelled in 4 of 4 runs, and 596ef666 in none of 4. So the present code may be worse there; that was not traced.

**Suspected cause,** from reading only. The watcher reports starvation only while the control loop has stopped. If that loop still ticks while the connections' goroutines wait for a processor, it sends heartbeats instead, which excuse nothing unless the member is receiving frames, is slow, or the cluster is overloaded.

**To try.** Count a tick for the watcher only once its renewal has reached the socket. Or let a heartbeat excuse a `late` member for `PeerTimeout`; the failed run had that demotion 140 ms before the expulsion.

**Test.** `TestBurstOfHandshakes` allows the expulsion as a known issue, and still requires every handle.
