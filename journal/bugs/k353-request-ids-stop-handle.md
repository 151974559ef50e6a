# K353: request ids stopped the handle of a 1 KB record after about 960 writes

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with two voters down, 962 writes with request ids committed in the log, and all later ones had an unknown outcome.
- **Cause:** no id expires during an outage (O20), and a copy above 32 KiB, request log included, was never logged.
- **Fix:** while its voters may lack a quorum, a copy of up to 1 MiB is logged: first whole, and then as patches, with a repetition after each 32 KiB of them. That is about 30,000 ids.
- **Limits:** such copies were logged only while the log had under 4 MiB, so that they could not stop the handles of small records.
  [K415](k415-oversized-record-needs-voters.md) has today's limits. [K441](k441-direct-write-stops-handle.md) was the rest for a write that began before the failure was known.
- **Cost:** in such an outage, a record's tail and grant may have a few MiB instead of 32 KiB.
- **Test:** `TestRequestIDsOutlastFailureOfTwoVoters`.
