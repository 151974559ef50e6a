# K1535: a discarded acquire could lose its own request for an expiry event

State: fixed

- **Found by** the simulator, in seed 4100233794 of d26ff3af. Its check was then changed to accept that, which a model that read the history noticed.
- **Symptom.** T0 has asked for an expiry event, T1 has not and is unproven, and T2 has asked and is discarded. Once T1 is proven as delivered, the record expires without an event.
- **Cause.** The discard replaced the request of T2 by that of T0, which the proof then dropped.
- **Fix** (H25). While a token is unproven, the record also stores the newest discarded token that has asked. One suffices, since a proof that drops its request drops all earlier ones.
  It is stored as an element without events in the chain of replaced tokens, which v0.5.0 ignores, so it needs no new format.
- **Cost.** About 30 bytes in such a record, until the proof.
- **Tests.** `TestDiscardedTokenKeepsItsExpiryRequestForEveryOrderOfProofs`. The simulator again fails a commit that drops a request, unless a client has a token above every one that has asked.
