# K26: a drain gave up while a successor was briefly absent

State: fixed

**Found by** a model's review, and shown on processes by another. Of three nodes, one was paused for 2 s and a second got SIGTERM. It exited within 0.5 s without handing over, which then led to K21. The examples hid the error.

**Cause.** `Node.Drain` and the daemon each had a rule of their own, and both counted only the present members.

**Fix.** One check serves both. It also counts the nodes that were expelled within the last minute, unless they had drained. Without a leader, a silent member counts until its port refuses connections,
and the node's own pause does not count as time without a lease. The examples log `ErrTooFewNodes`.

**Cost.** Within a minute of a crash, or while the node is cut off, a drain that cannot finish takes up to that minute.

**Tests.** `TestDrainAwaitsBrieflyAbsentSuccessor`. `TestDrainOfAllNodesEndsWithoutLeader` shows that a stop of all nodes still ends early.
