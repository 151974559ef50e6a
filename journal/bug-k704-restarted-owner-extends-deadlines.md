# K704. A record that moves to a restarted node ends an absent holder's session late

State: open

**Found by** a model, as a tester. A node with handles crashed, and restarted 16 s later. After one read through it, idle timeouts and grace periods of 20 s passed after 36 to 37 s, in 80 of 80 keys. Keys that were read elsewhere were on time.
Nothing is early or lost, and the delay is less than the token's limit (H14).

**Cause.** A process counts an absence that it has not seen begin from its own start (H15), and the owner alone decides.

**Why it stays.** The list of [K680](bug-k680-restarted-node-awaits-departed-process.md) has no times, and lacks silent nodes. The leader could send its own counts with a grant of the same epoch, although a leader that has just restarted has none either.
That was not built: a count that is too high ends the session of a connected device, which is worse than a late event.

**Test.** `TestRestartedNodeCountsEarlierAbsence`, an expected failure.
