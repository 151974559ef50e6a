# K731: a write that got `UNKNOWN` could overwrite a later write of its pipeline

State: fixed

**Found** by a model, as a tester, from the code. A test of the ownership layer reproduced it. It did not show in 57 faults on real processes.

**Cause.** An owner orders forwarded batches by their origin's incarnation, and by their home. If the origin was expelled and rejoined, and the home changed, neither order covered a batch that was delayed between the old home and the owner.

**Fix.** An owner refuses a batch whose origin's incarnation has ended (O10). It has installed that map before it runs a batch of the next incarnation. The refusal equals the loss of the message, so it needs no new format.

**Cost.** One lookup in the map for each batch.

**Test.** `TestBatchOfEarlierIncarnationPrecedesLaterWrite`.
