# K200: abandoned loads of a blocked partition fill the memory

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with two voters down, clients read distinct keys for 45 s and left. The node kept 67,000 records, at 176% of its limit, and refused every acquire.
- **Cause:** `handleGrant` adds an entry whatever the limit, and nothing ends a load that has been sent, even if nobody awaits it.
- **Fix:** the owner releases a record whose load has had no caller for 3 s, or for 200 ms while its memory is short (B2). Its forwarded batches go with it.
- **Guessed wrong:** also dropping a load that a transfer waits for broke O5 in the simulator. That one keeps the transfer's deadline.
- **Cost:** a slow load starts again if its callers pause for that long.
- **Test:** `TestAbandonedLoadsAreReleased`, `TestAwaitedLoadIsKept`, `TestFailedReadsOfBlockedKeysLeaveNoRecords`.
