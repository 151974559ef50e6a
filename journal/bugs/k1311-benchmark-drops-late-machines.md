# K1311: the benchmark took overloaded machines for destroyed ones

State: fixed

- **Found by** a power cut of 24 dense nodes, which ended with "machine 2 returned too late", and without seven nodes' histories.
- **Cause.** After an external event, the first machine waited a fixed time for the others, which allowed for the workers' grace period and 30 s for redundancy.
  The overloaded machines ended their traffic later than that allows, and then waited those 30 s in full. They had resumed in time.
- **Fix.** The first machine goes on waiting for each machine that still answers, up to half of `--timeout`.
- **Cost.** A destroyed machine delays the check by 7.5 s more.
- **Test.** `runner.TestLeaderAwaitsLateMachineThatAnswers`.
