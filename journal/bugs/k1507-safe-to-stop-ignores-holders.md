# K1507: safe-to-stop accepted all three holders of an owner log

State: fixed

- **Found by** two models, as testers, on unchanged processes.
- **Symptom.** "It is safe to stop" the three holders of an ephemeral node's log. After their loss with that node, all of its keys lacked acknowledged writes.
- **Cause.** The check skipped the log of each owner that kept running, and accepted one remaining holder for the others.
- **Fix.** Logs have the rule of partitions: two current copies on other nodes. It also applies to the stop of an owner, and to `roamkv roll`.
- **Tests.** `TestStopOfTwoHoldersIsUnsafe`, `TestStopOfOwnerNeedsTwoHolders`. The first replaces a test that expected two holders to be safe.
