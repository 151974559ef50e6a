# K216: a resent attempt is fenced

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** redis-py resent `ROAM.ACQUIRE ... ATTEMPT id 1` after a connection reset. It got `FENCED`, so the front end dropped a device that had not moved.
- **Cause:** only a higher attempt was accepted, and an equal one counted as a takeover.
- **Fix:** an equal attempt gets `UNKNOWN`, after which the client raises the number (H5).
- **Rejected:** accepting it. A delayed copy would then fence the handle that its client uses.
- **Cost:** before format 5, the resend moves the record, and the first handle resumes.
- **Test:** `TestResentAttemptHasUnknownOutcome`, `TestFailoverWithIfToken`.
