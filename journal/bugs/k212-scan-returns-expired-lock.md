# K212: a scan returns an expired lock

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** `Scan` showed a lock 20 s after its expiry, and `Get` did not.
- **Cause:** a scan asked the owner only if the header's deadline had passed, which does not cover locks.
- **Fix:** a record with an expired lock is doubtful too (R16).
- **Rejected:** filtering the lock at the scanning node. Only an owner's commit makes an expiry final.
- **Cost:** the first scan of such a record loads and writes it.
- **Test:** `TestScanOmitsExpiredLock`.
