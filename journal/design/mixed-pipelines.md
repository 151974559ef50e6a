# Pipelines of reads and writes

**Problem** ([K1570](../bugs/k1570-regressions-since-fourth-release.md)). A Redis pipeline of 8, half of it `GET`, did 43% less for its CPU than in v0.4.0. Half of both profiles is the kernel, and no function had grown, so system calls were counted instead.

| For each pipeline, on three nodes | v0.4.0 | 7bafc25b |
|---|---|---|
| All system calls | 23 | 46 |
| Syncs | 0.6 | 1.4 |
| Writes to peers | 2.3 | 4.7 |
| Writes to the client | 1.8 | 2.1 |

The first `GET` waited for a round of the [read barrier](read-barrier.md) before the writes behind it started. So a pipeline took two round trips, each paced, and fewer pipelines shared a sync.

## Options

Three nodes with a disk shared three cores of a busy guest with `valkey-benchmark`. Cells are the medians of seven alternating runs: thousand commands/s; µs of the nodes' CPU for each; write system calls for each. Rates and CPU ranged by a third or more within a cell, and the calls by a tenth.

| Variant | 8 clients, pipeline 8, 1 KiB | 50 clients, 4, 100 B | 50 clients, 16, 100 B |
|---|---|---|---|
| v0.4.0 | 18.0; 63; 0.81 | 22.7; 57; 1.15 | 46; 28; 0.44 |
| Before | 12.9; 91; 1.29 | 21.7; 56; 1.21 | 53; 24; 0.32 |
| A: a read that a write follows is submitted, below 96 calls in progress | 16.5; 75; 1.06 | 23.4; 53; 1.14 | 42; 31; 0.33 |
| B: the replies of a pipeline leave in one write | 12.4; 94; 1.11 | 25.7; 48; 0.88 | 51; 27; 0.24 |
| **A and B** | 15.8; 75; 1.00 | 27.5; 46; 0.89 | 51; 27; 0.26 |
| The same without the limit of 96 | 15.1; 77; 0.96 | 27.1; 50; 0.74 | 33; 42; 0.43 |

A does not apply in the last column, so its differences there show the noise. Without the limit it does, and loses: a call costs more than a local read, and reserves the largest possible result.
B applies only to a client that had all earlier replies, and holds a reply for at most 10 ms. It changes nothing for pipelines of `SET` alone, whose acknowledgements arrive together.

A read could instead stay local, and be completed when the writes are. That would suit all loads, but every wait of the reader and every later command on its key would have to resolve it first. It was not built.

## Pipelines of reads

The keys of a window were prefetched before its round, and other connections had evicted them by its end. They are now prefetched again. Cells are µs for each `GET`: the medians of 13 alternating runs, on each of two clusters.

| Clients, pipeline, size | Before | After |
|---|---|---|
| 50, 16, 100 B | 2.87, 2.64 | 2.64, 2.35 |
| 50, 32, 1 KiB | 3.09, 3.11 | 2.42, 2.54 |
| 8, 64, 100 B | 2.32, 2.25 | 2.08, 2.19 |
| 50, no pipeline | 24.8, 25.1 | 25.2, 24.4 |

Omitting the first prefetch gained only in the second row, and would have to predict that a round follows.

## What remains

- **The third sync.** Pipelines of 8 `SET`s take 68 µs against 47, with twice the syncs and three times the acknowledgements' packets.
- **Go's monitor thread** has 9% to 15% of the samples of such a load. A `pwrite` or `io_submit` in an idle process wakes it, and it then polls every 20 µs. Raw system calls would avoid that, but a frozen file system would then stop all goroutines.
- **Reads pay for the barrier.** Of a `GET` of 64 KiB without a pipeline, 29% is the witnesses and the echoes, 10% the request, 19% the socket write and 6% the one copy. With 100 B in pipelines of 64, parsing and dispatch are under 10%.
