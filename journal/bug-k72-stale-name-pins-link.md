# K72: a stale host name pins a link to the wrong node

State: open

- **Found by:** a model, as a tester.
- **Symptom:** three nodes restart on each other's IP addresses, and their names are stale for 3 s. A minute later no key is served.
- **Cause:** `dialPeer` refuses a peer of another address only if the lookup failed. The wrong node answers the echo requests, so the name is never resolved again.
- **Tried:** no fix has been built.
- **Test:** `TestLinkLeavesWrongNodeOnceNameIsCorrect`, an expected failure.
