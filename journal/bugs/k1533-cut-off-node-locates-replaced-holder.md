# K1533: a cut-off node answered `Locate` with a replaced holder

State: fixed

- **Found by** a model, which cut off a node that was the home and the owner of its keys.
- **Symptom.** For 4 s after their takeover elsewhere, `ROAM.LOCATE` there returned the fenced tokens.
- **Cause.** The home and the owner answered from memory, and nothing showed that either was still a member.
- **Fix** (O7). The origin confirms its membership through the read barrier, beside the lookup. With `lease_reads`, and in format 5, its lease is the proof.
- **Cost.** One shared exchange. A `Locate` now fails retryably where a read would, as while a voter is down and there is no leader.
- **Tests.** `TestCutOffNodeDoesNotLocateReplacedHolder`, `TestLocateWithoutReadBarrierNeedsLease`.
