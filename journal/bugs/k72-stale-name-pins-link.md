# K72: a stale host name pins a link to the wrong node

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** three nodes restart on each other's IP addresses, and their names are stale for 3 s. A minute later no key is served.
- **Cause:** `dialPeer` refuses a peer of another address only if the lookup failed. The wrong node answers the echo requests, so the name is never resolved again.
- **Fix:** the data and bulk lanes, and the exit watcher, refuse a node that advertises another address than the dialled one. The control lane uses such a connection for 2 s, and then dials again.
- **Rejected:** a refusal on the control lane too. Seeds may be aliases, and a seed may also be a member's stale name.
- **Cost:** a handshake every 2 s while a node sends to a seed's alias.
- **Test:** `TestLinkLeavesWrongNodeOnceNameIsCorrect`, on each lane.
