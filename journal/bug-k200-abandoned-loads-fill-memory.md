# K200: abandoned loads of a blocked partition fill the memory

State: open

- **Found by:** a model, as a tester.
- **Symptom:** with two voters down, clients read distinct keys for 45 s and left. The node kept 67,000 records, at 176% of its limit, and refused every acquire.
- **Cause:** `handleGrant` adds an entry whatever the limit, and nothing ends a load that has been sent, even if nobody awaits it.
- **Tried:** no fix has been built.
- **Test:** `TestFailedReadsOfBlockedKeysLeaveNoRecords`, an expected failure.
