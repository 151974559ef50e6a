# K1538: with the hook, an applied write gets TRYAGAIN, and an applied release FENCED

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After a pause of the node, about 84 of 128 calls that got `TRYAGAIN` were applied.
- **Cause.** The hook returned the last attempt's error. `ROAM.RELEASE` and `ROAM.ACQUIRE` accept no request id.
- **Fix.** The hook counts how often go-redis encodes the write. After an attempt without a reply, any error but an answer of the record becomes `UNKNOWN`. The two commands on handles are never resent.
- **Cost.** An acquire or a release fails at a lost connection. A network error of a write is wrapped, so it needs `errors.Is`.
- **Test.** `TestHookReportsNoRefusalOfAppliedWrite`.
