# K1182: many departures kept the sessions of a crashed node from ending

State: fixed

- **Found by** a model that read the limits of the manual.
- **Symptom.** While over 4,096 nodes left within each grace period, as ephemeral ones can in a long one, no session of a crashed node ended.
- **Cause.** All absences before the last 4,096 shared one start, which each departure advanced.
- **Fix.** They share a start only within a range of 64 process ids (H15). That stops advancing once those nodes have left. It takes about 260,000 further departures to forget a range.
- **Rejected.** Exact starts for a whole grace period. That period has no maximum and differs between nodes, and each change of the members copies the table.
- **Test.** `TestForgottenAbsenceKeepsItsStartThroughLaterDepartures`.
