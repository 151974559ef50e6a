# K1539: a revocation closes connections amid their writes

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After the removal of an unused prefix, go-redis's counters are too high by 15 to 23.
- **Cause.** The node closed the socket at once, so writes committed without replies, and were resent.
- **Fix.** A revoked connection refuses every further command with `TRYAGAIN`, ends its waits, and closes between two pipelines, as at a planned stop.
- **Cost.** Commands that had started before the revocation still get their replies, for up to 8 s. Some callers see a `TRYAGAIN`.
- **Test.** `TestRevocationAnswersWritesInProgressAndStartsNoOther`.
