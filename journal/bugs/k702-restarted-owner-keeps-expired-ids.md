# K702. A hot record that moved to a restarted node refused all request ids for up to 23 s

State: fixed

**Found by** a model, as a tester, with 2,200 ids a second on one record, also in a plain roll. The fix of K48 caused it, and it was never released.

**Cause.** A node counted its own absence, or its start, as an outage of every record that it later owned (O20). So it dropped no id for 40 s, from a log that already held 40 s of them.

**Fix.** That absence forbids dropping an id only in a record that the node owned before it. Outages of the partition and of the cluster count as before.

**Rejected.** Ignoring the absence altogether would forget the ids of clients that waited for their node, even in a log that has room.

**Cost.** After an absence of only their node, such clients' expired ids can go if they fill half of a log or memory is short, as on any other node.

**Tests.** `TestRecordThatMovesToRestartedNodeKeepsAcceptingIDs`, `TestAbsenceOfNodeRenewsIDsOfItsRecordsAndOfLogsWithCapacity`.
