# K1544: with an own generation, an acquire's first attempt fences its retry

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After an outage of the client's link, 9 to 11 of 500 sessions get `onLost` and a will.
- **Cause.** All attempts have the same generation, and the node cannot see that the network has delayed one.
- **Fix.** Both clients send the new option `SENTAT` with an own generation. The node takes it as the age of the input, so that H24 refuses the old attempt. An `ATTEMPT` without `IFTOKEN` would have needed a new format.
- **Cost.** An own generation needs a node of this release. As all of H24, it does not work in format 5, and leaves [K1618](k1618-quickly-abandoned-acquire-fences-retry.md).
- **Test.** `TestAcquireThatWasSentBeforeItsRetryYieldsToIt`, `test_delayed_attempt_with_own_generation_does_not_fence_its_retry`, and its equivalent in Node.js.
