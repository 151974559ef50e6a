# K782: an authority that was appended twice hid the nodes that lacked it

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** one node's `ca.crt` had the new authority twice. The status did not name the two nodes that lacked it.
- **Cause:** the fix of K721. An authority that precedes another in some `ca.crt` is not the newest, and the first copy preceded the second.
- **Fix:** a node reports each authority once, at its first position.
- **Limit:** a node of an earlier release still reports repeats.
- **Cost:** none.
- **Test:** `TestMissingAuthorityIsReportedIfAnotherNodeListsItTwice`.
