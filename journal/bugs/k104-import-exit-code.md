# K104. `import` and `restore --key` exited with 4, "nothing was applied", after they had written

State: fixed.

**Found by** a model, as a tester, whose proxy lost the first reply and then refused connections.

**Cause.** Only the last attempt's error and the counted writes decided the exit code. A batch whose entries had all failed counted as not applied.

**Fix.** A transfer remembers every attempt that was not refused, in any batch or at the end of a restore, and then exits with 5.

**Cost.** None.

**Tests.** `TestLostReplyIsReportedAfterLaterRefusals`.
