# A busy lane has several pollers

**Problem.** One goroutine read, decrypted and decoded all data connections, and stored the appends. On real machines it ran for 41% of the time at the dense fleet's steady load.
At the peak it ran for 49% to 63%, and was otherwise runnable or blocked: in one trace for 21% on the mutexes of the holder and the read barrier. A pass took up to 21 ms, and woke the shards only at its end.

| Option | Why not |
|---|---|
| A fixed poller for each shard | A quiet node would pay for as many timers and wake-ups |
| Helpers that the poller wakes for a long pass | A woken goroutine waits in its waker's run queue, and the pass waits for the slowest helper |
| A lane for the logs | A third connection for each partner, and the other traffic still has one poller |
| **Move connections between pollers as the busy time changes** | Chosen. A poller hands a connection over between two reads, and the new registration reports any input |

A pass also ends a batch every 512 frames, and no longer waits for a shard's mutex to send its log batch.

**Gain.** In a trace at the steady load, four pollers each ran for 13% to 16% of the time. [The peak's p50](../measurements/dense-fleet-waiting.md) did not change once the holders no longer stalled (24 and 23 ms), so this is headroom, not a measured gain.
It cost a fifth more packets, because each poller flushes. [Spacing the writes](write-spacing.md) removes those.
