# Request ids

## Wrong results

Four places decided what a repeat returned: the owner, `Update`, `EXEC` and the reply's decoder. A fenced refusal was replayed to a current
handle. A closure's error, an ended lock or a failed `WATCH` reported an applied write as not applied. Each attempt of an `Update` had its own
id, and the first expired first. An id reused for another command returned the first command's result.

`applyOnce` now decides all of it (O14 to O16).

| Question | Rejected | Chosen |
|---|---|---|
| How a client asks only for the first result | A lookup message | A guard that always fails |
| What a repeated `Update` learns | Replaying the closure on the stored previous record: 1 KB an id. Skipping the closure: its captured variables stay unset | The sums of `Increment`, and an explicit result |
| What the fingerprint covers | The exact operations. That broke the fault suite at once, because `SetField` and `HSET` are different operations. A client's map also has no order | Normalized operations; only their shape if both runs require a revision |

## Cost

Every write decoded, encoded, sent and stored all ids. Two alternatives were estimated but not built. Patching the ids as part of the value
copies and checksums 1.3 MB for each write at 1,000 ids/s, and resends it every 32 writes. Chunks under auxiliary keys make a load depend on
thousands of other loads.

The ids are now an append-only log in the copy. A patch carries the appended bytes, and a long log lets a chain grow to 4,096 patches.

`go test -run none -bench RequestIDs -benchtime 4000x` and `45000x`: three nodes in one process, totals of all three for each increment,
ranges of three runs on a busy shared machine. It reached 420 to 870 commits/s, or 260 to 400 with the old ids.

| | CPU, µs | Bytes sent | Bytes stored |
|---|---|---|---|
| Before, no ids | 407-562 | 360-387 | 422 |
| Before, 4,000 ids | 2,195-2,402 | 80,341-80,590 | 120,161-120,289 |
| After, no ids | 430-553 | 405-413 | 459 |
| After, 4,000 ids | 414-619 | 563-597 | 697-698 |
| After, 45,000 ids | 467-574 | 1,161-1,238 | 1,538-1,630 |

A full log still tripled the bytes, because it was sent whole about every 2,000 writes. Longer chains would cut that, but a load reads each
patch separately. So each store now flattens the chain of a log of 1 KiB or more by itself. Its entries are recent, and so in the page cache.
One run each with `45000x`, at 1,000 commits/s, side by side:

| | CPU, µs | Bytes sent | Bytes stored |
|---|---|---|---|
| No ids | 429, 442 | 400 | 459 |
| The owner ends the chain | 406 | 1,271 | 1,697 |
| The store ends the chain | 453 | 380 | 1,497 |

The disk still rewrites the log. The whole copies had also repaired a lagging spare, so a few of its late refusals now cause one.

## The previous record

`AcquireAndApply` returns the previous record, and so logged it. Eight reconnects of a 512 KiB session within 40 s filled the log, and the next was refused.

| Option | Outcome |
|---|---|
| A repeat returns the current record | Rejected: a call that trims a queue and takes its entries would lose them after an unknown outcome |
| Log the undo edits of the call only | Rejected: the same loss once another write intervenes |
| Log the undo edits of later changes too (O18) | Chosen: exact, and under 200 bytes for each of 20 such reconnects |

## What failed

Log patches made two states possible that the disk's code had never seen. The simulator's store has no chains, and the storage model tests patched neither logs
nor tombstones, so every test passed. They now patch both.

- A chain could end in a tombstone, and compaction rewrote every chain as a live copy. After a restart, scans would have listed the deleted key, and no purge removed it.
- A chain whose log had expired was read with the log data of its base.
