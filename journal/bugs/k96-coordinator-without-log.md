# K96: `safe-to-stop` counted a coordinator that had no Raft log

State: fixed

**Found by** a model, as a tester. A coordinator was replaced by an empty node under its name. For over a lease, `safe-to-stop` approved the stop of a second one, which left no leader.

**Cause.** The check counted a Raft voter if a member had its name.

**Fix.** It asks each coordinator that would remain for the Raft ID under which it votes. One that is recovering, has a failing log or does not answer is not counted. A node of an earlier release counts if it is ready.

The first fix left `/v1/status` saying `healthy` until the leader had replaced that ID. A status that would be `healthy` now asks each incarnation of a coordinator until it has confirmed its Raft ID. One of an earlier release cannot tell, and counts.

**Cost.** The command takes one round of reports longer. The first status after a coordinator has joined asks it too, for up to 2 s.

**Test.** `TestCoordinatorWithoutLogDoesNotMakeStopSafe`.
