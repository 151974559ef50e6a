# K381. An upgraded examples/gateway refused a resent message, and then counted it twice

State: fixed

**Found by** a model, as a tester: a message that the gateway of 54dce99 had counted got `request id reused` for 70 s.

**Cause.** The fix of K214 sends other changes under the same request id.

**Fix.** That error means that the earlier call has run, so the gateway acknowledges the message. A gateway of 54dce99 still refuses a message that a new one has counted, and has K214 itself.

**Cost.** None.

**Test.** `TestMessageThatEarlierVersionCountedIsAcknowledged`.
