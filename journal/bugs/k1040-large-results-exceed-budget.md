# K1040: large results of writes can exceed the clients' budget on a busy machine

State: open

- **Found by** CI, twice on a loaded machine.
- **Symptom.** Twenty connections each get a result of 200 KB from `GETSET`, with a budget of 1 MiB. The memory in use peaked at 3.0 and 3.8 MB, against the test's bound of 3 MB. Every reply was right.
- **Cause.** Not traced. It may be a rest of K432, or replies that wait for the test's late readers.
- **Test.** `TestLargeResultsOfWritesArriveOnceAndInOrder` may fail that bound.
