# Memory in the recovery from a crash

## Problem

In `dense-6`, a survivor had about 950 MB of live objects and a collection's goal of 1,870 MB. In the first five seconds after the expulsion, it allocated 1.1 to 1.5 GB.
`GODEBUG=gctrace=1`, `getrusage` and `/proc/self/smaps_rollup` showed three costs on 32 idle cores:

- **Page faults.** A survivor took 175,000 to 355,000, mostly for the stacks of waiting callers, at about 5 µs of system time each.
- **Small pages.** Only a quarter to a third of the heap was in huge pages, since [the collapses](huge-pages.md) yield to a busy process.
- **One or two collections,** typically 300 to 450 ms long and 1.5 to 2.6 s of CPU. Only 20 to 80 MB are allocated between a cycle's start and its end, so the node all but stops.
  93% of the assists were in callers, since each new goroutine does at least 64 KiB of scan work. The store's loops hardly assist, but wait for a processor.

## Prefaulting ahead of the heap

The runtime maps each 4 MiB with `MAP_FIXED` just before its first use, so nothing can be prepared beyond the heap's end. The heap has to grow first.

| Option | Judgement |
|---|---|
| Allocate and drop a large object | It stays until a collection, and if it survives one it is a ballast |
| Watch the heap's end, and advise each new 4 MiB | It needs a poll every millisecond from a process whose run queues are full, and half of each step is touched by then |
| Grow through a stack, and set `MADV_HUGEPAGE` on the rest | Requests would wait for compaction, or 4.4 ms for the hypervisor to map 2 MiB. `khugepaged` would refill what the scavenger returns |
| **Grow through a stack, then touch and collapse it in the background** | A stack comes from the heap, does not count towards a collection, and is freed when its goroutine ends. No flag remains |

A goroutine calls a function with a frame of 32 MiB that it never uses, and so gets a stack of 64 MiB, of which it touches one page. That depends on the runtime's implementation, and a test fails if that changes.
A wrong range would only waste memory, since neither system call changes its contents. A lowered `debug.SetMaxStack` would abort the process, so it is read before each use, by the only means there is: setting and restoring it.

Four alternating pairs of `dense-6` on 32 cores, with no violation, unfinished operation or false expulsion:

| | Before | With prefaulting |
|---|---|---|
| Stolen cores | 2.5, 0.3, 0.0, 0.0 | 1.1, 0.4, 0.0, 0.0 |
| 99% write again, s | 15.6, 8.3, 6.7, 7.8 | 7.4, 6.9, 6.4, 5.7 |
| All, s | 17.0, 8.6, 7.2, 8.2 | 7.9, 8.5, 6.7, 5.9 |
| The connected devices' p99, s | 11.3, 3.0, 1.5, 0.64 | 1.9, 1.3, 0.74, 0.67 |
| Steady p99, ms | 7,952, 315, 65, 71 | 89, 44, 26, 32 |
| A node's steady memory, MB | 2,251, 2,205, 2,140, 2,107 | 2,248, 2,169, 2,138, 2,148 |
| Page faults of a survivor in 5 s | 175,000 to 247,000 | 15,000 to 45,000 |
| Its anonymous memory in huge pages | 4% to 32% | 91% to 97% |

The first run before was also the machine's first use of its memory, so the last two pairs are the fair ones: 0.3 and 2.0 s.

**Its cost.** Three nodes with 250,000 records each took 862, 865 and 868 MB against 856, 851 and 856, and did 4%, 4% and 19% more operations for each CPU-second.
A test program that grew to 1.1 GB within seconds had a peak of 1,274 and 1,257 MiB against 1,170 and 1,136, and 16 or 17 collections against 16.
Where the hypervisor takes back free huge pages, each costs 2.7 ms. On five saturated cores of such a guest, nodes with and without prefaulting used equal CPU time in one recovery: 8% less in user mode, and that much more in the kernel.

## Fewer allocations

| Change | Its own gain |
|---|---|
| A `keytable` grows by extensions, and copies its rows once for each doubling | 123 to 183 bytes allocated for each key instead of 417 to 508, and an insertion in 300 to 450 ns instead of 480 to 610. A lookup took 474 to 724 ns against 416 to 642: a row in an extension needs one more load. Live bytes were 60 to 64 against 60 to 66 |
| A substitute's copy does not copy fetched values, and sizes its lists in advance | 199, 221 and 214 MB for 300,000 records instead of 528, 535 and 521. The copy took as long |
| A write keeps unchanged metadata | One allocation of 48 bytes for each write, and no time that was measured |
| A voter recycles the writes that it handles on a poller, and a handle has 112 bytes instead of 128 | Measured together on three nodes: 13% fewer bytes allocated, and 826, 842 and 829 MB resident against 876, 856 and 868. Operations for each CPU-second were 1% to 3% lower, in runs that differ by 20% |

## Not kept

**A collection at the expulsion,** so that the recovery starts with all of its headroom. A library must not start one, and it was only measured: 99% after 7.5, 7.0 and 7.2 s, against 14.7 (with steal), 8.8 and 7.1.
It took 185 to 320 ms, and the recovery then needed a second one anyway.

**Fewer pointers for each record.** The guess was that a node's 4.7 million objects make the collection long. A stopped node with 400,000 records hid one kind of pointer at a time from nine collections. Medians, on a busy guest:

| Hidden pointers | CPU ms |
|---|---|
| None | 290 |
| To metadata, to keys, to handles, from handles, from the hash table, or from the partitions' lists | 287 to 343 each |
| To values | 268 |
| From both tables | 227 |
| All of them | 138 |

So inlining keys and metadata gains nothing that shows, and only entries in slabs with indexes would halve the time. Lock-free readers and the keys that callers keep rely on the collector for an entry's lifetime, so slabs would need reuse by generations or relocation.
Values in shared chunks would add the copying of a compaction, and each string that a reader keeps would pin a chunk.

## What remains

Each survivor still collects once in a recovery, for 160 to 460 ms (once 675), and all writes wait for it. A cycle takes 1.0 s of CPU with 60 MB of stacks to scan, and 1.7 to 2.3 s with 160 to 220 MB, so waiting callers are about half of it.
A survivor allocates about 1.1 GB in five seconds, against at most 850 MB of headroom. Its two largest sources are the new copy of a record in each write, which readers' strings require, and the application's own values.
