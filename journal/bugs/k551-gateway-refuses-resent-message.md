# K551: examples/gateway refused a resent message at every reconnect

State: fixed

**Found** by a model, as a tester. A `SEND` failed in a network fault, and the device returned to the same gateway after 85 s. It got `request id expired` until it used another one.

**Cause.** The message id is also a plain request id, which a node refuses once its first failed attempt is too old (O21).

**Fix.** After that error, the gateway reads the stored ids again, and counts the message without a request id. The first attempt keeps it, to recognize what a gateway of 54dce99 has counted (K381).

**Cost.** One more read for such a message.

**Test.** `TestMessageWhoseRequestIDHasExpiredCountsOnce`.
