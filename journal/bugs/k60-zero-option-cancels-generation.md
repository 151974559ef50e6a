# K60. A zero `AcquireOption` cancelled `WithGeneration`

State: fixed.

**Found by** a model, as a tester: `Acquire(ctx, key, WithGeneration(3), AcquireOption{})` took the session from generation 7.

**Cause.** The generation was the option's kind 0, so a zero option meant `WithGeneration(0)`, and the last one counted.

**Fix.** Kind 0 does nothing, and neither does `WithGeneration(0)`.

**Cost.** None.

**Test.** `TestEmptyAcquireOptionKeepsGeneration`.
