# K424: three certificates on three nodes hid two missed renewals

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** after two renewals that each reached one node, the status had no warning.
- **Cause:** a certificate for each node was taken for the work of an external authority.
- **Fix:** a node reports whether `roamkv credentials` has issued its certificate. The exemption needs one that it has not.
- **Test:** `TestMissedRenewalsAreReportedIfEveryNodeHasAnotherCertificate`.
