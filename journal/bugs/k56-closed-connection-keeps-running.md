# K56: a closed connection kept running behind a waiting command

**Found by** models, as testers.

**Symptom.** For a minute it kept its `AUTORELEASE` handles and took events. Then its remaining write overwrote a later one.

**Cause.** While the reader waited for earlier replies, it asked the kernel for a close only if an acquire was in progress.

**Fix.** It always asks, every 100 ms. After a close, the connection ends at once if a command waits for events, notices or departures, and otherwise once no call has completed for 1 s.
Ending at every close would break clients that close only their output, and still read.

**Cost.** Such a client loses its remaining commands after a stall of 1 s. They get no reply.

**Tests.** `TestCloseBehindWaitingCommandEndsConnection`, `TestCloseBehindStalledWriteStopsLaterCommands`.
