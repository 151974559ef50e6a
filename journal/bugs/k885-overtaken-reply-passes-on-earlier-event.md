# K885: a loss event named the session before the last

State: fixed

**Found** by `TestPromises`, twice in one run on a busy machine.

**Symptom.** A Redis client's acquire replaced T0 with T1, and succeeded. A third acquire fenced T1 and failed. One loss event followed, but that of T0.

**Cause.** A waiting acquire gets the record at the previous one's commit, before that one's reply is written. So T1 counted as never delivered, and passed on the events of T0 (H22). Its reply was then sent.

| Option | Outcome |
|---|---|
| Fail the reply of a token that has been replaced | Nearly every contended acquire would fail |
| Delay the handover until the reply is sent | A client that does not read would delay takeovers |
| **Count a token as delivered if its reply waits behind no other** | Exact unless the connection closes in that moment, which is the case of [K923](k923-overtaken-discard-renames-event.md) |

**What remains.** A token that is replaced while its reply waits in a pipeline still passes on its predecessor's event, even if the reply follows. That token never worked, and one event follows either way. Keeping both sets would not cover a chain.

**Test.** `TestRaceFailedAcquireOvertakesReplyThatIsNext`.
