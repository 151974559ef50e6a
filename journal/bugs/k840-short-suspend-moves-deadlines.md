# K840. A short suspend that the kernel does not report moves deadlines

State: fixed

**Found by** a model, in a review: the manual had it as a caveat, without a bug.

**Cause.** A node took a jump of its wall clock for a possible suspend only from 1 s. After a shorter one its estimate was behind until the next grant, so its new deadlines were early. On the leader, all of cluster time fell behind.

**Fix** (T3). A jump forward of over 20 ms counts too, less the suspends that the kernel reports. A jump back cannot be a suspend, and a thread that is descheduled between its two clock readings shows one, so that limit stays at 1 s.

**Cost.** A time daemon's step of 20 ms to 1 s delays a node's operations until its next grant, which it requests at once.

**What no fix reaches.** A pause that stops both clocks leaves no trace on the node. If it stops all nodes, the later correction of their wall clocks equals a wrong step of most clocks, which must move no deadline by over 5%. Stepping forward to synchronized clocks would end that lag, but would let one wrong time source delete records while the cluster runs.

**Test.** `TestShortSuspendMovesNoDeadline`.
