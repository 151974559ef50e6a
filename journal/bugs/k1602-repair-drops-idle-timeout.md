# K1602: a repair within the grace period recreates sessions that never expire

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** 200 held sessions with an idle timeout are backed up and deleted, and their front end stops. After `restore --overwrite` within the grace period, none ever expires (Q6).
- **Cause.** `record.editor.repair` omits the saved timeout if a suspended one exists, but does not apply that either. It returns only with a resume, and otherwise ends with the token.
- **Proposed fix,** untried. Give the record the suspended timeout.
- **Test.** None. It has not been written.
