# K121: examples/mqtt published false wills after a restart or a short link outage

State: fixed

**Found by** a model, as a tester.

**Cause.** A closed socket counted as the client's failure unless the process had been paused or had failed its probe. That missed a CONNECT that timed out in the listen queue, and a load balancer that gave up before the node felt isolated.

**Fix.** The will also gets the grace period if the broker made the client wait for over a second, if the client had closed before its CONNACK, or if the probes from the connection's IP address had a gap. The last needed `server.Config.OnProbe`. Slower HAProxy checks were rejected: no timing lets a node notice a fault between the balancer and itself.

**Cost.** For 10 s after such an event, a true will is 10 s late. Behind a balancer that probes less than once a second, all are.

**Tests.** `TestConnectThatTimedOutInListenQueueHasGracePeriod`, `TestConnectionClosedAfterMissedProbesHasGracePeriod`.
