# The benchmark at 500,000 devices per node

Dense runs of 596ef666 showed limits of the benchmark itself. Its 131,072 goroutines per node filled with callers that awaited acquires, and it then issued nothing for connected devices.
Loading 12 million records took 205 s. A failed drain made the other machines wait for the whole `--timeout`, and left no report. It had no offline devices.

Figures are from two cores of a busy 32-core guest, unless they say otherwise.

## Callers

| Option | Verdict |
|---|---|
| No limit | Not built. An earlier trial had under 1,000 takeovers/s at times, and the stacks have no bound |
| One limit, of which acquires get a share | Not built: the store would see fewer acquires at once, so existing workloads would become gentler |
| **The old limit three times: sessions with a handle, sessions without, and calls by key** | Chosen. Each kind has at least its former concurrency. Only the first pool blocks the generator, which bounds the memory of a plain overload |

An operation behind its session's first acquire used to wait for a mutex on a goroutine of its own. It now waits in a list of the session, until that attempt returns. The store sees the same calls.
Parking it until the acquire *succeeds* would save more goroutines, but would also remove the attempts that it makes during the takeover's back-off.

Each waiting acquire still has a goroutine and its stack, as in an application. The benchmark's frames are about 1.2 KB of that stack.
`TestWaitingAcquiresDoNotHoldBackConnectedDevices` shows the isolation. A comparison of a collapse before and after was not finished, because the cores were saturated in both.

**Wrong guess:** that the generator was a large cost. At 10,000 operations/s on three nodes, its goroutine had 3% of the profile. The callers' goroutines had 36%, but about 30 of those points were inside the store's calls.
In a collapse, the benchmark's own functions had 3.5% of the samples, and stack growth 6%. Payloads, contexts and allocations come on top.

## History

The writer extended and mapped its file under its mutex, and each caller took the page faults. Now an atomic counter claims an entry, and a goroutine prepares the next chunk.
The mean cost is nearly the same (`BenchmarkParallelAppend` on 8 threads: 74, 88 and 84 ns before; 76, 67 and 81 ns after). The gain is that no caller waits for a lock, or for the file system while a chunk is ready.

The check needed no change. It took about 1 s for 620,000 calls, streams through shards of 500,000 entries, and divides them among all machines and cores.
The schedule of `dense-fleet-faults`, 74 million steps, takes 38 s on one core, mostly in cache misses on the table of devices.

## Load and final reads

The load acquired and then wrote, with 128 callers per node. It now does both in one call, which also checks that the record was absent.
The number of callers follows the throughput, for a latency of 200 ms, from the former number up to 2,048. A fixed higher number would queue at the slowest machine.

| 150,000 records on three nodes, alternating runs | Before | After |
|---|---|---|
| Load, s | 24.5, 17.3, 16.7 | 10.2, 12.0, 10.6 |
| Final reads, s | 5.6, 6.9, 6.1 | 6.1, 7.0, 6.2 |
| CPU of the whole run, s | 42, 41, 41 | 32, 34, 32 |

Those runs were bound by the CPU, so the two changes were not measured apart, and the second should matter mostly where the round trip is the limit.
The final reads stay calls by key from an arbitrary node. Reads at the owner, or a scan, would be cheaper, but would no longer show that any node finds every record.

## Offline devices

An offline record costs one write by key and one final read, so two entries in the history. The schedule keeps only the offline devices that have changed, in a map.
A disconnect gives its rank to a random offline device, which keeps the load and the skew constant.

The writer of a record keeps it in memory for `idle_release`. A run that began at once would time takeovers from a live owner, and count the records' memory. So the traffic waits until 99% have left.

## Failures

A failure stops the traffic instead of the run. The final reads and the check still follow, since a worker's crash is when a lost write is most likely.
The leader polls each machine for a failure twice a second, and each machine polls the leader. A long poll would be prompter, but could not tell a silent machine from one with nothing to report.
