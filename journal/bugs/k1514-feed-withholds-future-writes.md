# K1514: after a pause of most nodes' clocks, the feed withheld acknowledged writes

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Two of three nodes stopped with their clocks for 100 s. The feed then returned none of 100 new writes for 29 s, without a gap or a lag.
- **Cause.** Cluster time missed the pause, but the third node's estimate did not. It closed a time in the future at every member, so later writes got such times, as did its own first ones. A round's window ended a minute after the present, to hide the writes from before a step back.
- **Fix.** The window has no end, which the base of [K1594](k1594-step-back-repeats-changes.md) permits. A member also waits with a time that is over 5 s ahead of its own (F2).
- **Cost.** The writes of the node that was ahead can be repeated in every round, for as long as the pause was.
- **Limit.** Format 6 keeps the end of the window, so until the format rises, that node's own writes can still be late.
- **Tests.** `TestRoundReturnsWriteWhoseTimeIsFarAhead`, `TestReaderOnNodeThatIsAheadGivesOthersNoFutureTime` and `TestTimeFarAheadIsNotClosed`.
