# K1040: large results of writes can exceed the clients' budget on a busy machine

State: fixed

- **Found by** CI, twice on a loaded machine.
- **Symptom.** Twenty connections each get a result of 200 KB from `GETSET`, with a budget of 1 MiB. The memory in use peaked at 3.0 and 3.8 MB, against the test's bound of 3 MB. Every reply was right.
- **Cause.** Each connection's next write was charged at once for the size of the previous result, although B17 limited it to 16 KiB. Nineteen of those are the 3.8 MB. No such memory existed, but the charge held up other clients' large commands for as long as the writes were blocked.
  A result's charge also ended just before that of its reply began, so another connection could take the memory in between.
- **Fix.** A write's estimate is at most 16 KiB, since B17 reserves anything larger. The charge moves from the result to the output in one step.
- **Tests.** `TestLimitedWritesAreNotChargedForEarlierResults`, and the bound of `TestLargeResultsOfWritesArriveOnceAndInOrder`.
