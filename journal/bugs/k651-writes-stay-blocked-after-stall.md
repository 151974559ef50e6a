# K651: without a lease, the requests that arrived during a stall of the log timed out

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with two voters and most coordinators down, a holder's pause of 200 ms made 27 of 50 handles fail 5 s later. Nothing was lost.
- **Cause:** in a stall, a write waits for its congested voters (B5). Only their recovery, a new map or another request for its key ended that wait, and the end of the stall did not.
- **Fix:** each tick also asks whether the log takes the write again.
- **Rejected:** admitting writes during the stall. On a node that is cut off, their outcomes would be unknown.
- **Cost:** none.
- **Test:** `TestEndOfStallUnblocksWriteWithCongestedVoters`.
