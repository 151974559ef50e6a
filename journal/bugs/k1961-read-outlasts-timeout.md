# K1961: a Go read without a deadline outlasts the node's timeout

State: fixed

- **Found by** a model, as a tester of the fix of K1470. No release has it.
- **Symptom.** When the other nodes froze, reads in progress failed after 1.43 s with a `Timeout` of 1 s, and after 0.64 s with one of 0.2 s.
- **Cause.** A read waits for late witnesses for up to 430 ms (O26), and its request then got the whole timeout.
- **Fix.** A wait of 50 ms or more is deducted from the timeout. With a timeout of at most 430 ms, reads do not wait for late witnesses. They now fail after 1.01 s and 0.23 s.
- **Cost.** A read that joins a round also reads the clock.
- **Test.** `TestWaitInRoundsCountsTowardsDefaultTimeout`.
