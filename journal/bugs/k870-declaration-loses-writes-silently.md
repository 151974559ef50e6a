# K870: following the status's advice lost acknowledged writes, and the status then said healthy

State: fixed

- **Found by** a model, in a stress test. All six nodes crashed, two voters of a partition stayed down, and both were declared lost as the status advised. Records reverted in 1 of 9 runs, and in 4 of 4 if the third voter had paused for the last 100 ms.
- **Cause.** A write was on two of three disks. Neither the advice nor the command said that two declarations could lose it, and nothing remembered the loss.
- **Fix.** A write is on all three disks, so two declarations lose nothing. One that still can needs `--accept-data-loss`, and the map records it until `roamkv acknowledge-loss` (M22).
- **Where it is decided.** A check in the command alone would pass two declarations that are each harmless, so the leader assesses all of one change together. Its refusal needs no message: it ignores the request, and the caller's map shows the same risk once the first has taken effect.
  A node without a map sends format 5 in any cluster, and that has no field for the acceptance, so the request's id carries it.
- **Rejected.** Requiring the flag whenever one restarted disk remains. That disk has every write unless it is an old copy, which is a third failure, and operators would learn to pass the flag always. The command and the advice state that condition instead.
- **Limits.** In format 5 the map has no record, so only the command's output and the leader's log have the loss, unless that leader still leads when the format rises.
  The loss of the coordinators' log is recorded by their first commit. It is missed if every declared coordinator crashes between its recovery and that commit.
- **Tests.** `TestDeclarationThatLosesDataNeedsAcceptance`, `TestConcurrentDeclarationsLoseNoDataWithoutAcceptance`, `TestDeclarationOfEmptyCoordinatorNeedsAcceptance`, and on real processes `TestTwoEmptyDisksNeedDeclarations` and `TestDeclarationsOfTwoVotersLoseNoWrite`.
