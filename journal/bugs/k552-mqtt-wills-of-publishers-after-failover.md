# K552: examples/mqtt published the wills of publishers that left a crashed balancer promptly

State: fixed

**Found** by a model, as a tester of the fix of K472: 30 of 30 wills, if each client had 20 messages in flight. Now there are none.

**Cause.** The takeover came while the balancer's close was behind unread packets. So the broker took the connection for open, and did not wait for the next probe.

**Fix.** At the takeover, it asks the kernel whether the peer is still connected.

**Cost.** None.

**Limit.** Only Linux reports that, and only once the close has arrived.

**Test.** `TestFailoverOfPublisherFromCrashedBalancerCausesNoWill`.
