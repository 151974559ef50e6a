# Reads of absent keys

Each miss wrote a replicated tombstone: 300,000 misses added about 300,000 keys to a voter's index.

The write-back (R4) keeps a value that one voter holds from being read and then lost. An absent key has no such value to lose. A write on one
voter was never acknowledged or read, so it may be ordered after the miss (O17). The write-back also proved that the reader was still the
owner, so a miss needs the lease instead. Without that check, `TestRaceMissArrivesAfterExpulsion` returns a stale read.

| Option | Judgement |
|---|---|
| Keep owning the key without a committed copy | Not built: a handover, a drain and a local read all assume one |
| Always release after the miss | Not built: a client that polls an absent key would pay a lookup and a load for what was a local read |
| Release after the first miss, and write a tombstone after the second | Chosen. A read that is followed by a write costs one more lookup and load, and one write fewer |

Once reads were confirmed by default, every miss wrote a tombstone again. A miss now waits for the [read barrier](read-barrier.md) in place of the lease, which takes a round trip and no sync.
