# K1770: a frozen node stalls a followed backup for 15 s

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** After the first of three addresses froze, a write was not saved 11 s later, and SIGTERM exited with 0 without it.
- **Cause.** A host that sends no reset was noticed only by the timeout of an attempt, a quarter of `--timeout`. A shorter one would end the slow pages of a healthy node.
- **Fix.** While a call waits, a client with fallback addresses probes its node's `/healthz` each second. If that gets no answer for a second and another node answers, the call fails retryably, and the client turns to that node. This covers every command with `--fallback-address`.
- **Cost.** One probe a second for each call that takes longer than that. A frozen node still costs about 2 s.
- **Tests.** `TestCallLeavesOnlyNodeThatAnswersNoProbe`.
