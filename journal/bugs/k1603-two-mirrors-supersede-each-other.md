# K1603: two supervised mirrors supersede each other for ever

State: open

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** They exited 37 times in 70 s, and finished no copy. The [standby's design](../design/standby.md) records that.
- **Cause.** Each start of a mirror fences the running one, which exits, and its supervisor starts it again.
- **Proposed fix,** untried. Let a mirror wait while another is making progress.
- **Test.** None. It has not been written.
