# K650: without a lease, handles still stopped at a log of 16 MiB

State: fixed

- **Found by:** a model, as a tester of the fix of [K582](k582-blocked-records-fill-log.md).
- **Symptom:** with two voters and most coordinators down, and 18,000 handles of 1 KB, 527 of 16,000 writes timed out. Nothing was lost.
- **Cause:** admission (B5) asked whether the log had room without its reserve. It then held the write back for the failed voters, which stay congested while no leader expels them.
- **Fix:** it asks whether the log takes a write of that key, by the rule that the commit uses (L2).
- **Cost:** between 16 and 32 MiB, the write of a record that is too large for the log can have an unknown outcome in place of a refusal.
- **Test:** `TestCongestedVotersBlockNoWriteThatFitsReserve`.
