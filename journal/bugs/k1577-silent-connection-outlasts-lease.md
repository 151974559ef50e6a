# K1577: a client notices one silent connection only after 20 s

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** If only the connection of the notices is dropped, a lease of 10 s and a grace period of 5 s pass, and the wills follow. If it is that of the calls, a write with a timeout of 3 s returns after 20 s.
- **Cause.** The check for silence in both links applies the failover's timeout only to the control connection, and twice the delay of a `PING` to all others.
- **Proposed fix,** untried. Send the `PING` after the failover's timeout, and wait for notices for at most two thirds of the lease.
- **Test.** `test_silent_connection_causes_failover` is the expected failure of the Python client. The Node.js client has none.
