# K123: one failed Accept stopped both examples

State: fixed

**Found by** a model, as a tester, with a burst of connections beyond the descriptor limit.

**Cause.** Both accept loops returned at the first error.

**Fix.** They log it, and retry after 100 ms. The broker also closes a connection that sends no CONNECT within 10 s, which could otherwise keep a descriptor for ever.

**Cost.** None.

**Tests.** `TestAcceptContinuesAfterError` in each example.
