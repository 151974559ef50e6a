# K722: the status named the wrong nodes in the renewal of a recent certificate

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** openssl had issued the node certificate within the last day. After `credentials renew`, the status named the nodes that had the new one.
- **Cause:** that of [K380](k380-status-inverts-rotation.md). The status compared start dates, and only `roamkv credentials` backdates by a day.
- **Fix:** it compares times of issue. A certificate with the exact period of validity that `roamkv credentials` gives counts as issued a day after its start.
- **Limit:** another tool's backdating is unknown, so its certificate counts as that much older.
- **Cost:** none.
- **Test:** `TestMissedRenewalOfRecentExternalCertificateIsReported`.
