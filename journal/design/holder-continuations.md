# A holder's file continues without its live batches

**Problem.** A holder replaced its file by a snapshot whenever that had four times the live batches. At a dense node's peak three logs have 15 to 48 MB, so this happened every 2 to 3 s.
The snapshot was encoded under the holder's mutex, copied to a new aligned buffer and written with direct I/O, and no append was acknowledged meanwhile. Three owners stalled each time.
It was 12% of all allocated bytes, and a copy of each decoded append, which was meant to be aliased, another 20%.

**Evidence.** An unsafe build that left the batches out of snapshots took the peak's p50 [from 1,074 to 29 ms](../measurements/dense-fleet-waiting.md).

| Option | Why not |
|---|---|
| Rare snapshots, in files of a gigabyte | The stall remains, and a start reads both files |
| Write the next file in the background | It needs an atomic switch after a catch-up, and still writes a third more |
| A third file, with each generation depending on the last | It changes the rules that tell a torn snapshot from damage, which took several bugs to get right |
| **Two of today's logs, used in turn** (L17) | Chosen. Each still replaces its contents atomically, and a header of three fields links them |

A continuation repeats the batches below the highest position of the last snapshot. That is a superset of those that only the replaced half has, and needs no list.
The cost is four files instead of two. The loss of the whole second directory is detected, unless it is the newer half and the first has a whole snapshot. That is an old disk of a few seconds, which L8 already allows for.

## The size of a log

A dense node logs 14 MB/s at its peak, and normally has 5 to 8 MB. So a voter that was 0.7 s late filled the 16 MiB, and all writes then went to the voters, the late one included.
48 MiB last about 3 s. The runs used 64 MiB, which took the overflows of one peak from 4,714 to none. A tail is that large only if a voter was late at the crash.
