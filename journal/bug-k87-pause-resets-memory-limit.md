# K87: a pause resets a node's memory limit

State: open

- **Found by:** a model, as a tester.
- **Symptom:** after two pauses a node owned 264% of `max_memory_bytes`, and refused every write that grows a record.
- **Cause:** an expulsion drops all entries, and `refuseAcquireAtMemoryLimit` does not count the unverified handles, which resume at 100 a second.
- **Tried:** no fix has been built. K102, K103 and K115 have the same cause.
- **Test:** `TestMemoryLimitOutlastsPause`, an expected failure.
