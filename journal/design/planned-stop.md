# The end of a planned stop

**Problem.** A stopping node must answer what it has started, and close its Redis connections. go-redis and redis-py resend a whole pipeline after a close,
and the protocol does not mark where a pipeline ends ([K830](../bugs/k830-planned-stop-fails-own-clients.md)).

## Order

The connections close first, while the node still admits requests. In the opposite order, clients get `TRYAGAIN` until the close, and pass it to their applications.
The core knows only that it is ready to leave, and whether front ends are awaited. The simulator therefore runs the same last phase without them.

## Where a connection closes

| Option | Result |
|---|---|
| When the socket is empty and all calls have replies | Unsafe. A pipeline arrives in writes of 4 KiB or more, and one can end exactly after a command. With commands of 32 bytes, each does. |
| Refuse commands for the client's `WriteTimeout`, then close | Safe, but every busy client gets errors for 5 s at each roll. It remains as the fallback. |
| Close after a silence | Safe, but a client that sends pipelines back to back is never silent. |
| **Hold the replies back, and close after a silence** | Chosen. Such a client starts no pipeline before it has all replies, so it falls silent exactly at the end of one. |

The silence is 0.3 s, above one TCP retransmission. It is needed only after a burst of 1,200 bytes, because a smaller write is neither split by TCP or TLS, nor a piece of a longer pipeline.
So single commands and short pipelines are not delayed.

**Wrong guesses.** The first version closed a socket fully once the peer's kernel had acknowledged the last reply. A busy ioredis then wrote twice more, got `EPIPE`, dropped that unread reply and resent its command. So input is discarded for 2 s after the last reply.
It also let a healthy pipeline of go-redis 8 outlast its `ReadTimeout`, after which the resend went to another node. In a stop, such a pipeline now has its deadline.

**Result.** The reproduction of K830 had no error and no repeat in six runs with pipelines of 1 to 5,000. Neither had go-redis 8, ioredis with 200 commands in progress, or redis-py, at SIGTERM or SIGINT (one run each).

**Limit.** A client that is suspended for over 0.3 s between two writes of a pipeline, exactly after a command, looks like one that has finished.
A client that writes bursts without awaiting replies never falls silent, and gets `TRYAGAIN` from 2 s to 5 s.
