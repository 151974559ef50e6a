# K350: a failed acquire stalled the holder of a record in a blocked partition

State: fixed

- **Found by:** a model, by review. Another then showed it on real processes, as a tester.
- **Symptom:** with two voters down, a handle kept writing through its owner's log (K84). After one acquire on another node, which timed out, all of its calls timed out too.
- **Cause:** the owner had accepted the transfer and stopped serving. A dirty record leaves only after its flush (L5), and nothing undid the stop.
- **Fix:** if the map shows no quorum for that flush, the owner refuses the transfer retryably and serves again. Without a lease the map may be outdated, so it does the same after a request's timeout. The home has been told nothing until then.
- **Cost:** while an acquire keeps retrying, the holder's calls pause briefly about every 50 ms. Without a lease they still wait for up to a timeout for each attempt.
- **Test:** `TestFailedAcquireDoesNotStallHolderOfBlockedPartition`.
