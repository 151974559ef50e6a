# K923. After two failed acquires, the loss event named the first of them

State: fixed

**Found by** the simulator's rule H11, in seed 92008894 of a35c33fb. The manual and that rule were first narrowed, and both are strict again.

**Cause.** An acquire replaces the token T0 with T1, and times out because a voter is late. The discard of T1 waits for the same voter, so the owner gives up the record without it (O5).
A second acquire loads T1, which the record knows neither as delivered nor as discarded, and inherits its event (H22). It fails too. One event followed, but that of T1, with its will.
A delivered T1 whose client has not written since is stored identically, so only the process of T1 can tell the two apart.

| Option | Outcome |
|---|---|
| Store a bounded chain of unproven tokens, and refuse an acquire past the bound | Fifty contenders, or one pipeline of acquires, exceed any small bound. Each element has up to 4 KiB of loss data |
| Treat a client's retry (H5) as proof that T1 was not delivered | Covers only retries |
| Wait for the discard before the record leaves or is acquired | A late voter or a paused process would block every takeover |
| The late discard carries what its token inherited, and is applied once | Wrong for three tokens, if the discards arrive oldest first. Also wrong if one arrives after the grace period |
| **The same, but repeated while a later token is unproven, and the end of the token waits for a member's proof** | Exact for any length, order and delay (H25) |

**Cost.** Nothing for an acquire without events. Otherwise about 20 bytes in the record until its next write, and one allocation.
A holder that has not written since its acquire sends one call by key if it is replaced by a load, or before its reply is sent.

**What remains** is the assumption that no system avoids: if the process of a token crashes, nobody knows whether its client got the reply.

**Tests.** `TestRaceSecondFailedAcquireOvertakesDiscardOfFirst`, `TestEventNamesLastDeliveredTokenForEveryOrderOfProofs`, and the simulator's experiments "failed acquires" and "unsent replies of acquires".
