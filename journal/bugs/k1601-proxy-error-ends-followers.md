# K1601: one 503 of an HTTP proxy ends the mirror, a followed backup and `changes`

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** All three exited with 1 when one node behind HAProxy was killed.
- **Cause.** Every reply without roamkv's JSON was an internal error, which is final.
- **Fix.** Such a 502, 503 or 504 counts as a missing reply: unavailable for a read, and an unknown outcome for a write. A node also reports a body that has stalled as unavailable, instead of invalid.
- **Cost.** None.
- **Test.** `TestErrorOfProxyIsRetried`.
