# K40: fixes are off until a roll has raised the format

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** beside a node of an earlier release, each fix that the changelog marks as needing a newer format is off. In the test, a deletion takes a queue's numbers back under a live token.
- **Cause:** those fixes store or send fields that the earlier release would drop or misread, and any node may go back until the format is raised (M12).
- **Tried:** no fix has been built. Upgraded nodes could refuse the affected commands until then, which would stop them for the whole roll.
- **Test:** `TestQueueNumbersSurviveDeletionBeforeFormatIsRaised`, an expected failure.
