# K87: a pause resets a node's memory limit

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** after two pauses a node owned 264% of `max_memory_bytes`, and refused every write that grows a record.
- **Cause:** an expulsion drops all entries, and `refuseAcquireAtMemoryLimit` does not count the unverified handles, which resume at 100 a second.
- **Fix:** an unverified handle keeps its record's last size, which counts towards the limits of acquires and of growth, and in the status (H17).
- **Cost:** a record counts twice while its resume commits. Growth at other owners during the absence counts only from the resume.
- **Test:** `TestUnverifiedHandlesCountTowardsMemoryLimit`, `TestMemoryLimitOutlastsPause`.
