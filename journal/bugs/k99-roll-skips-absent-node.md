# K99: `roll` skipped a node that was briefly out

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** a node that was paused when the roll started kept its old process, and the roll succeeded.
- **Cause:** `PlanBatches` listed the members once, and nothing compared the later members with the plan.
- **Fix:** after each batch, the roll adds batches for the members that its plan lacks. It fails at its end if a node that the status lists was not restarted, and the flags that continue it include that zone.
- **Cost:** a roll fails, after restarting all others, while the status lists a dead node that nobody has removed.
- **Test:** `TestRollCoversNodeThatWasAbsentAtItsStart`.
