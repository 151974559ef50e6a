# K421: one server without `HPTTL` made an import keep expiring fields

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** from a cluster with one older server, hashes of the newer servers were imported without their fields' expiry, and without a report.
- **Cause:** the first `unknown command` set one flag for the whole source.
- **Fix:** the flag is gone, so every hash is asked. A flag for each address would still be wrong behind a proxy, or after a failover.
- **Cost:** an older source gets one refused command for each hash.
- **Test:** `TestImportChecksFieldExpiryBesideServerWithoutIt`.
