# K27: a drain reported success while partitions still needed the node

State: fixed

**Found by** the simulator, whose operator was then changed to restart such a node, and shown on processes by a model. A voter was paused while a fellow voter crashed, and got SIGTERM before it had rejoined. It exited with 0, and half of the partitions waited for it.

**Cause.** `checkDrained` counted every node that was not a member as drained.

**Fix.** A node that has been a member, or has a disk from one, joins again and drains as usual. If it cannot, `Drain` fails.
The simulator now fails any finished drain whose node is still a voter or holds a log.

**Cost.** SIGTERM to a restarted node whose cluster is down takes 5 s, and logs a warning.

**Test.** `TestDrainOfExpelledVoterAwaitsItsPartitions`.
