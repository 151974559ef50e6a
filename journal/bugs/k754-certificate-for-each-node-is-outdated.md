# K754: the status warned permanently if each node had its own certificate

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** each of five nodes had its own certificate from the manual's openssl command. The status said that four had an older one than the others.
- **Cause:** a certificate counted as meant for all nodes if its subject was `CN=roamkv node`, which that command also sets.
- **Fix:** it must also have the exact period of validity that `roamkv credentials` gives, as in [K722](k722-recent-certificate-inverts-status.md).
- **Cost:** none.
- **Test:** `TestExternalCertificateForEachNodeIsNoProblem`.
