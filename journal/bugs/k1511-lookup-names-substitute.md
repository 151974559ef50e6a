# K1511: in an outage, a key's lookup named a running replica that had no copy

State: fixed

- **Found by** a model, as a tester, on the status page.
- **Symptom.** After the loss of a key's three voters, its replicas were two of them and a running node.
- **Cause.** The lookup listed the open set, in which a substitute has only the writes since it joined.
- **Fix.** The replicas are the set that has copied the partition, and the substitutes are listed apart: on the page, in `/v1/placement`, and in the error of `roamkv locate`. A locate that succeeds still names the nodes that take the key's writes.
- **Test.** `TestPlacementSeparatesSubstitutesFromReplicas`.
