# K475. A crashed node did not exit while its standard error was slow

State: fixed

**Found by** a model, as a tester: with a reader of 11.5 KB/s, the process still ran 40 s after SIGQUIT.

**Cause.** The fix of K32 limited each write, and not their sum.

**Fix.** The relay waits for 5 s in all for each dump.

**Cost.** A slow reader gets only the start of a dump, which has the cause. With a blocked one the exit takes 5 s instead of 2.

**Test.** `TestRelayWaitsForSlowDestinationOnlyOnce`.
