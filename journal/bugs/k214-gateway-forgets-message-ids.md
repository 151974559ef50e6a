# K214: examples/gateway counted a message twice after 70 s offline

State: fixed

**Found by** a model, as a tester.

**Cause.** The message id was only a plain request id, which the record forgets.

**Fix.** The commit that counts a message also adds its id to the session's queue, which keeps the last 1,000. Keeping only the last id would fail a device that pipelines. Arbitrary ids cannot be kept without a bound, so the protocol now allows 1,000 messages without an ACK.

**Cost.** One read for each message, and up to 1,000 ids in each record.

**Tests.** `TestMessageCountsOnceAfterItsRequestIDIsForgotten`.
