# K704. A record that moves to a restarted node ends an absent holder's session late

State: fixed

**Found by** a model, as a tester. A node with handles crashed, and restarted 16 s later. After one read through it, idle timeouts and grace periods of 20 s passed after 36 to 37 s, in 80 of 80 keys. Keys that were read elsewhere were on time.
Nothing is early or lost, and the delay is less than the token's limit (H14).

**Cause.** A process counts an absence that it has not seen begin from its own start (H15), and the owner alone decides.

**Attempt.** The leader sent its own counts for the list of [K680](k680-restarted-node-awaits-departed-process.md) with its acceptance of a join. The node adopted them only if its map showed no other join since, because a process may have rejoined and left again.
That passed the test below. But the count still started 14 s late after a silent crash, which the list lacks, and when two nodes restarted together.

The attempt was dropped: it covers only a single restart after a noticed exit, changes the wire format, and was not run under faults. A count that is too high ends the session of a connected device, which is worse than a late event.

**Fix.** From format 6, a process that has started or skipped a join asks the oldest member for the starts of all absences, with each grant until it has an answer for the epoch of its own map.
For the same map, both counts begin after the removal, so the earlier start is safe. That covers silent crashes, several restarts together, and coordinators, which get no map from another node.
A first version sent only the absences, and failed with two crashes: the outage of one partition then counted for all. So the answer also has the end of each partition's last outage.
It costs two messages for each start of a node. If every node has restarted, the outage restarts the periods anyway (N6).

**Tests.** `TestRestartedNodeCountsEarlierAbsence`, `TestAbsencesOfAnotherEpochAreIgnored`, `TestMergedAbsenceStartsNoEarlierThanEitherKnows`.
