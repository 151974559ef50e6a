# K431: examples/mqtt published every will when its load balancer crashed

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** connections that closed just after the balancer's last probe got no grace period.
- **Cause:** the fix of K121 needs a probe to be overdue, and a crash closes the connections before that.
- **Fix:** for a connection from a load balancer, the decision waits until the next probe arrives or is overdue. The will of a takeover is due at once, as before, if the connection was still open (K472).
- **Cost:** behind a balancer, a true will is up to one probe interval and 0.2 s late.
- **Limit:** a balancer that probes again within a second leaves no gap. Its wills are published, as MQTT requires of a broken connection.
- **Test:** `TestConnectionClosedByCrashOfBalancerHasGracePeriod`.
