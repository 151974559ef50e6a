# K1508: remove --dry-run denied a loss that it had not assessed

State: fixed

- **Found by** two models, as testers, on unchanged processes.
- **Symptom.** "Loses no acknowledged write", for the last disk of a partition while there was no leader, and for each of a partition's three lost voters.
- **Cause.** A node that the map still lists was not assessed, and no assessment read as no loss. Each assessment also counted on the other absent disks without saying so.
- **Fix.** The answer now comes from the survey of `safe-to-stop`, which needs a lease and counts on no silent member. Without one it is "unknown". It names the absent nodes on which it depends, and what declaring them too would lose. So does the advice in the status.
- **Tests.** `TestRiskOfDeclarationIsUnknownWithoutLeader`, `TestRiskOfDeclarationNamesOtherAbsentVoters`, `TestRiskOfDeclarationNamesAssumedHolders`.
