# Resends of go-redis

**Problem.** go-redis resends a whole pipeline after a timeout, up to three times. The time budget covered only connections that named the library, and only the default or a declared `ReadTimeout` ([K833](../bugs/k833-unnamed-go-redis-resends.md)).
go-redis 8 sends no handshake at all, and times out after 3 s.

| Option | Result |
|---|---|
| A default `timeout` below 3 s | Bounds one command, but not a pipeline: 300 blocked reads run in five rounds. It would also shorten every Go call through a recovery. It was kept for a while for Redis clients that show nothing of themselves. |
| The budget for every client | Fails every healthy pipeline of over 2.7 s. `valkey-cli --pipe` takes 11 to 17 s for 500,000 writes on four busy cores. |
| The budget for every client that sends lower-case commands | Fails the bulk loads that are spelled so, and a full-duplex `AutoPipeline`. |
| That budget only after a stall of 0.5 s, and only in the first 6 s | Chosen first, and unsafe: a healthy pipeline of over 3 s was resent ([K930](../bugs/k930-healthy-pipeline-of-unnamed-go-redis.md)). |
| **The budget for every client that has not shown that it is another** | Chosen. See the evidence below. |
| A budget for a `ReadTimeout` of 1 s, to cover lowered ones | Not built: no command would outlast a failover, and a still lower one would resend. |
| Replay the replies to a resend | Unsafe. Another caller's identical command would get them, and be lost. |
| **Refuse one identical write for each abandoned one** | Chosen, behind the budget. It needs no knowledge of the client's timer. |

**Evidence of another client.** Only what go-redis cannot cause counts.

| Sign | Result |
|---|---|
| Another library's name, an upper-case handshake, an inline command | Used. node-redis 6.4 starts with `HELLO`, and ioredis 6.2 names itself. |
| Upper-case commands | Rejected. `Do` sends them as spelled, and that is how programs call `ROAM.*`. |
| `INFO` first, as from older ioredis | Used at first, and wrong: it can be the first command on a pooled connection of go-redis 8. |
| The client reads replies while it writes | Rejected without a trial. A proxy and the kernel's buffers do that for go-redis, exactly where a resend reaches another node. |
| The trailer of `redis-cli --pipe`, found by reading up to 48 MiB ahead | Used. `valkey-cli --pipe` loaded 300,000 writes (25 MB) in 13.6 s without an error. go-redis sends those bytes only if an argument that is empty or ends in a newline precedes `Do("ECHO", ...)` with 20 bytes, or a value ends in them. |
| Four reads below 1 KiB that overlap calls | Used, since a multiplexing client looks like one endless pipeline. A full-duplex `AutoPipeline` had no error in five of six runs of 5 s. With 3,000 goroutines and values of 2,000 bytes, half of its writes were refused. |

**Why the refusal is right.** Its error is `UNKNOWN`, which is true of a resend and of another caller's write alike, and go-redis does not retry it. If the other caller is refused, the resend runs in its place, so there are never more runs than calls.
Refusing all identical writes for a time was rejected, because one timeout would stop a hot counter.

redis-py resends a whole pipeline too if it has a `socket_timeout`, so the refusal also covers connections that name it.

**The race.** A resend follows the close after 8 ms, and a stalled connection checks for its close every 100 ms. So a write looks up the pipelines in progress that start with the same write, and checks their sockets itself.

**What each part gains.** In `TestGoRedisAppliesBlockedPipelineOnce`, the budget alone ends the pipelines of go-redis 8 and 9.0 after 2.2 to 2.6 s. With a `ReadTimeout` of 1 s, all four attempts time out, and the refusal keeps the counter at 1.

With real processes, neither version applied an increment twice through pauses of the node of 0.7 to 5.5 s, at the defaults and with a `ReadTimeout` of 0.5 s, nor did go-redis 8 in a pipeline of 300,000 that outlasted its timeouts (one run each).

**Cost.** One hash for each write of such a client, and at most 2^22 remembered writes for each node, which are four attempts of 2^20. In `valkey-benchmark` on a busy machine, lower-case `set`s, which pay for it, took 21.0 to 23.2 µs of the node's CPU, and upper-case ones 20.7 to 22.6 µs (three runs).

**Wrong guess.** The first version kept its 2.5 s for each call throughout a bulk load. On an overloaded machine, 1,723 of 1,000,000 commands then failed, probably at that timeout.

It also exempted every lower-case `exec` from the refusal, and gave upper-case commands of go-redis 8 only a timeout for each call. A model as a tester applied both four times.
It took the half-close of a healthy lower-case client for a timeout, so that now needs a stall or a reset.
And it checked the budget first, so that the resend of an applied write got `TRYAGAIN` after a pause.

**Limit.** A resend to another node or from another address is not recognized. Only the budget, or `ROAM.ONCE`, covers that.

## Holding the writes

The budget cannot help a client that times out while it still writes ([K932](../bugs/k932-pipeline-outlasts-write-timeout.md)). That timeout is harmless if no write has started.

| Option | Result |
|---|---|
| Tell the other nodes of an abandoned pipeline | Not built. The resend follows the close after 8 ms, comes from another address behind a load balancer, and the node may be stopping. |
| One fixed pause that ends every pipeline | Not built. Below 0.1 s it misses a slow link, and above 1 ms it slows every pipeline. |
| Wait only while a command is incomplete | Unsafe. Among hundreds of pieces one ends between two commands, and with commands of 32 bytes each does. |
| **A pause that follows from how the input has arrived** | Chosen. A pipeline that one read returns waits for nothing, unless its size is one at which `bufio`, TCP or TLS split a longer one. |

The node starts to read ahead at the first write that a resend would repeat, so reads cost nothing more. It holds plain text, because the ends of commands are invisible below TLS.

**Wrong guess.** Holding was thought to need unbounded memory. It needs a limit, past which the node refuses the commands as they arrive, and keeps only the latest piece.

**Wrong guess.** A size at which a connection had once completed a pipeline was spared the long pause afterwards, which was [K1181](../bugs/k1181-pause-skipped-at-known-size.md).
