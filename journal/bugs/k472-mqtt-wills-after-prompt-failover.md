# K472. examples/mqtt published every will if clients left a crashed balancer promptly

State: fixed

**Found by** a model, as a tester: 30 of 30 wills, if the clients reconnected through a second balancer after 0.2 s.

**Cause.** The fix of K431 stopped waiting for the balancer's next probe when the session was taken over, and then published the will.

**Fix.** Only a takeover that itself closed the connection skips the wait.

**Cost.** Behind a balancer, the will of a broken connection can follow its client's return by one probe interval.

**Test.** `TestPromptFailoverFromCrashedBalancerCausesNoWill`.
