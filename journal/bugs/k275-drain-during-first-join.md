# K275: a drain reported success while the node's first join was under way

State: fixed

**Found by** the simulator ("M9: n0 has drained, but is a voter"), in about one of 10,000 seeds, and traced by a model. A node restarted on an empty disk and was drained while the leader held its join request. The leader then admitted it and made it a source of a recovery, and it left at once.

**Cause.** K27's fix counted a node as unused until it had installed a map with itself. Its join request could already be accepted by then.

**Fix.** Once a node has asked for admission and was not refused, it joins and drains as usual. The decision is now made under the control mutex, which also orders it with the request.

**Cost.** SIGTERM to a new node in the middle of its join waits for that join.

**Test.** `TestDrainAwaitsRequestedJoin`.
