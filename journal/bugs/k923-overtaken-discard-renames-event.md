# K923. After two failed acquires, the loss event can name the first of them

State: fixed

**Found by** the simulator's rule H11, in seed 92008894 of a35c33fb. The rule and the manual were wrong, and the product is unchanged.

**What happens.** An acquire replaces the token T0 with T1, and times out because a voter is late. The discard of T1 waits for the same voter, so the owner gives up the record without it (O5).
A second acquire loads T1, which the record knows neither as delivered nor as discarded, and inherits its event (H22). It fails too. Exactly one event follows, but that of T1, while the manual promised that of T0.

**Why the product stays.** A delivered T1 whose client has not written since is stored identically, because an acquire has one commit. For it, the event of T1 is right.

| Option | Outcome |
|---|---|
| Store two sets of events, or send the inherited ones with the late discard | Covers two failed acquires, but not three. Any number needs one set for each, and each has the loss data |
| Treat a client's retry (H5) as proof that T1 was not delivered | Covers only retries, in which both events are that client's own |
| Wait for the discard before the record leaves | A late voter or a stalled owner would block every takeover |

**Change.** The manual lists the case beside a crash of the acquire's node. The simulator accepts the event of T1 in place of that of T0, only if a second failed acquire can have replaced T1.

**Test.** `TestRaceSecondFailedAcquireOvertakesDiscardOfFirst`.
