# K885: a loss event named the session before the last

State: fixed

**Found** by `TestPromises`, twice in one run on a busy machine.

**Symptom.** A Redis client's acquire replaced T0 with T1, and succeeded. A third acquire fenced T1 and failed. One loss event followed, but that of T0.

**Cause.** A waiting acquire gets the record at the previous one's commit, before that one's reply is written. So T1 counted as never delivered, and passed on the events of T0 (H22). Its reply was then sent.

| Option | Outcome |
|---|---|
| Fail the reply of a token that has been replaced | Nearly every contended acquire would fail |
| Delay the handover until the reply is sent | A client that does not read would delay takeovers |
| Count a token as delivered if its reply waits behind no other | The first fix. It was still a guess, and wrong for a reply that waited in a pipeline and was then sent |
| **Do not guess: the token stays unproven, and its process reports later whether the reply was sent** | Exact. It is the rule H25 of [K923](k923-overtaken-discard-renames-event.md) |

**Cost.** A reply that is never sent would delay the event for ever, so its connection is closed 15 s after the handle has ended.

**Tests.** `TestRaceFailedAcquireOvertakesUnsentReply`, `TestEventNamesLastDeliveredTokenForEveryOrderOfProofs` and `TestOverdueReplyEndsItsConnectionUnlessItIsSent`.
