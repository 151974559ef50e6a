# K99: `roll` skips a node that was briefly out

State: open

- **Found by:** a model, as a tester.
- **Symptom:** a node that is paused when the roll starts keeps its old process, and the roll succeeds.
- **Cause:** `PlanBatches` lists the members once, before any wait for health, and nothing compares the final members with the plan.
- **Tried:** no fix has been built.
- **Test:** `TestRollRestartsNodeThatWasBrieflyOut`, an expected failure.
