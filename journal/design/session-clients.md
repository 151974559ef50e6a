# Session clients for Node.js and Python

## Problem

A Node.js gateway of 55 lines needed 203 more for request ids, leases, continuations and failover. Even those had two faults. After a roll, 500 handles on each of three nodes became 0, 1,500 and 0,
because nothing returned to the local node. And one unavailable key delayed a healthy one on the same connection by 5 s.

## Blocked keys

| Option | Result |
|---|---|
| A short timeout for each command, and retries on a second connection | Not built. An overload would turn into retries, and a briefly slow key would wait behind the blocked ones there |
| Resend the commands behind a stalled one on another connection | Not built. It needs a connection for each blocked key, and doubles the load when the whole node is slow |
| Numbered replies, `ROAM.UNORDERED` | Chosen. It adds no delay and no request. Each command still has one reply, so the libraries' queues stay in step |

The node stops reading at 1,024 commands or 64 reads in progress, so the clients count both and open up to 32 connections.

## Other decisions

- **One call per key at a time.** If the first of two pipelined writes gets `TRYAGAIN`, its retry follows the second. The cost is one commit time per call on a hot key.
- **A default generation from `TIME`.** The wall clock would let a gateway that is ahead refuse later connections elsewhere. A fresh time for each attempt would let a retry take the session from a later connection.
  So attempts only add 1. Estimates still differ by milliseconds, so a refusal within 1 s takes a new time, unless an attempt had an unknown outcome.
- **Only a refused `IFTOKEN` is a loss.** `FENCED` and notices also follow a drain, an expired lease and the client's own continuation.
- **A write without a reply is repeated even after the loss,** under the last token. The request log then gives its first result or a final refusal (O14, O15).
- **A broken connection ends the lease,** because it may have carried a token that nobody else would release. An oversized command also breaks its connection, and so moved every session. Requests above 2 MiB now get their own.
- **`INFO` reports a drain.** Absence from `ROAM.NODES` was the first idea, but a node with only a Unix socket is always absent.
- **The example multiplexes devices over a connection.** A process may be limited to fewer file descriptors than it has devices.

## What the libraries do

| Library | Behaviour | Answer |
|---|---|---|
| ioredis 6.2 | Reconnects, resends and queues offline. Rounds integers above 2^53, and sends `undefined` as an empty string | All turned off; `stringNumbers`; arguments are checked |
| redis-py 7.4 | `send_packed_command` reconnects a closed socket. The parser drops `TRYAGAIN` and other known prefixes. A wrong password on a Unix socket is a connection error | A check before each send; a parser subclass; an own `AUTH` |
| go-redis 9.24 | Writes what `Args` returns, and resends below the hooks. It does not resend a transaction whose reply is lost | The hook wraps the command, so that the caller's keeps its type |

## The scenario

Four nodes, two gateways and the test shared two cores of a machine with a load average of 40 to 120. Each client ran once with 25,000 devices, of which 256 had a write in progress.
The first time includes that round of writes and, for a drain or a roll, the stops. The second includes the node's restart and the `ROAM.LOCATE` of every key.

| Seconds until all have written; until all are back | Crash | Freeze | Drain | Roll | Writes checked |
|---|---|---|---|---|---|
| Node.js | 17; 12 | 19; 11 | 21; 14 | 59; 4 | 253,349 |
| Python | 28; 27 | 28; 29 | 34; 23 | 50; 2 | 227,515 |

With the faster clients below, and any of 32 cores at a load average of 100 to 200, one run of both at once gave the following. A second, at about 250, also passed, and took up to 40% longer until all had written.

| The same | Crash | Freeze | Drain | Roll | Writes checked |
|---|---|---|---|---|---|
| Node.js | 3.9; 4.8 | 7.2; 3.9 | 12; 3.3 | 21; 1.8 | 620,907 |
| Python | 11; 12 | 12; 10 | 15; 10 | 32; 1.0 | 360,896 |

At first, clients that took a new request id for each attempt passed it with 200 devices, because the faults came between two rounds of writes. With continuous writes around each fault, the checker reports the Node.js mutant's doubled writes.
The Python mutant still passed, with 200 and with 2,000 devices. The likely cause is that the node had answered all writes while the client was busy. Its own tests inject lost replies, and three of them fail.

## Throughput of the first version

`BenchmarkSessionClients` has 1,000 sessions with one fenced `HINCRBY` in progress each. The client shared the same two cores with four nodes, at a load average of 130. Figures are means of five alternating runs, with their ranges.

| Writes per second; client's CPU per write | Bare library | With request ids | Session client |
|---|---|---|---|
| ioredis, with automatic pipelines | 15,500 (10,200 to 22,200); 20 µs | 10,400 (5,900 to 16,900); 24 µs | 12,300 (8,500 to 16,200); 32 µs |
| redis-py without hiredis, in pipelines of 250 | 24,700 (19,900 to 32,500); 13 µs | 20,900 (18,700 to 24,000); 15 µs | 15,400 (14,600 to 16,600); 32 µs |

An earlier three runs gave the Node.js client 70% of the bare library, and 91% of it with ids. Request ids cost the nodes about a quarter of their rate, since each record keeps a log of them.
The target was 80%. Node.js reached it against the same commands, and Python did not. The guess was that a future and a task switch for each call must cost more than an explicit pipeline. That was wrong: most of it was the parser.

Two changes of the Python client were measured separately, with hiredis and with the nodes on another core, in four alternating runs:

| Version | Writes per second | CPU per write |
|---|---|---|
| redis-py with request ids | 9,800 to 11,600 | 14 to 16 µs |
| First version | 6,900 to 11,000 | 24 to 26 µs |
| An own encoder | 8,200 to 10,300 | 23 to 24 µs |
| And the callers run after every 128 replies | 9,100 to 12,500 | 23 to 26 µs |

The profile gave the encoder a fifth of the time, but its replacement saved only 7%. The larger loss was that client and node took turns.

## Removing the overhead

The machine was a busy Intel Xeon guest, at load averages of 100 to 240. Rates varied twofold between runs, so each change was judged by the client's CPU per `HINCRBY`, as the mean of three to five alternating runs.
Each row compares with the version before it, in the same series. Instructions are from Cachegrind, with 250 sessions; bare redis-py takes 76,000.

| Python | µs before and after | Instructions |
|---|---|---|
| First version | | 126,000 |
| Names, keys and tokens are encoded once, and pending commands are tuples | 37.2, 36.3 | 118,000 |
| Two coroutines fewer | 36.3, 35.2 | 116,000 |
| The parser reads 64 KiB at once, and matches the index with a regular expression | 36.0, 25.3 | 73,000 |
| The retry loop is in `run_call`, and an encoded argument is no `NewType` | 25.3, 23.8 | 69,000 |
| The connection calls the parser directly | 23.6, 21.8 | 65,000 |
| A session's call has its own loop, and no closure | 22.4, 20.5 | 62,000 |
| A loop in place of `map` and `sum` (without the row above) | 22.4, 21.0 | 63,000 |

redis-py calls `StreamReader.readline` for each line, and a numbered reply has three. The subclass uses private members of its parser, so the dependency stays below version 8, and a test splits replies at every byte.
An own parser would leave the library only the socket. `hiredis` was not available for these runs, and the client no longer uses it, so that there is one tested path.
No gain came from turning the garbage collector off, from 32 or 250 replies per turn, or from a table of length lines. The client now runs fewer instructions than the bare library, but takes longer, probably because 1,000 suspended calls miss the cache.

| Node.js | µs before and after |
|---|---|
| One async function for the lock and the retries, and no queue for an idle key | 32.0, 31.0 |
| The arguments bypass `Array.flat` in ioredis's constructor, and no destructuring in the connection | 31.0, 26.5 |
| One string for all commands of a turn, in place of a corked write each | 26.5, 23.4 |
| Two reused command objects, in place of one with a promise for each command | 23.9, 21.1 |
| Not kept: no destructuring in `Request`, and `return await` | 24.2, 24.2 |

The reused objects mean that ioredis's diagnostics channel does not trace the commands. It would have paired them with the wrong replies anyway.

Old and new then ran alternately five times, with the client on two cores and the nodes on any, at a lower priority:

| Writes per second (range); CPU per write | Bare library | With request ids | Old client | New client |
|---|---|---|---|---|
| Node.js, `HINCRBY` | 20,400 (19,000 to 22,100); 19 µs | 15,000; 22 µs | 17,900 (16,500 to 21,700); 34 µs | 20,500 (16,200 to 24,700); 22 µs |
| Node.js, 4 KiB | 13,600 (11,800 to 16,700); 34 µs | 12,200; 37 µs | 13,400 (11,600 to 16,900); 55 µs | 13,700 (11,800 to 16,800); 42 µs |
| Python, `HINCRBY` | 31,100 (28,100 to 36,200); 19 µs | 24,000; 22 µs | 18,700 (15,900 to 26,100); 41 µs | 25,900 (21,200 to 40,800); 24 µs |
| Python, 4 KiB | 36,500 (30,300 to 42,000); 19 µs | 31,500; 23 µs | 22,700 (20,900 to 26,100); 39 µs | 32,400 (27,200 to 38,200); 25 µs |

Node.js waited for the nodes in these runs, so its rates say little. By CPU alone, the clients have 85% and 80% of ioredis's rate, and 80% and 77% of redis-py's. No run had an idle machine.

On [two shared cores](../../clients/README.md#throughput), small writes miss the 80%, with 79% and 73%. There the bare libraries with request ids have only 72% and 69%.
An id raises the nodes' CPU for a write from 40 to 58 µs. Of that, 5 µs are in the request log, with no function above 1 µs. The rest is spread over the transport and the voters' storage, so no single change would recover it.
