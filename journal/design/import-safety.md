# An import that neither harms its source nor misses keys

## Problem

Three imports ended with exit code 0 and without all keys.

| Cause | Effect |
|---|---|
| Four pipelines fetched 512 values each, and Valkey counts reply buffers towards `maxmemory` | A third of 5,000 hashes of 64 KB were evicted from a source that was 95% full |
| go-redis repeats `SCAN` with the same cursor after a failover, and each process has its own hash order | 30,056 of 40,000 keys arrived |
| The write required a key that was never written | A key that had expired here after a trial import, or had only a lock, counted as "already written" |

## Decisions

- **Size first.** `STRLEN` and `MEMORY USAGE`, which `+@read` permits, size each reply, and at most 2 MiB or half of the source's free memory is in flight. Fixed pages of 16 keys
  would do for 64 KB, but not for 1 MiB. `CLIENT NO-EVICT` protects the client, not the keys.
- **Verify afterwards.** Estimates can be wrong, so a rise of `evicted_keys` fails the import.
- **`INFO` in the pipeline of each `SCAN`.** A comparison at the start and the end alone would miss a failover and its reversal, or a proxy that balances between servers.
- **A second pass must not hide a loss.** A source that restarted empty scans without a fault, so fewer keys after a change is an error.
- **An import fills any key without contents.** A tombstone is purged after minutes, so "a deletion here is kept" had depended on timing.

A failover cannot be detected behind a proxy that reports no `run_id`.
