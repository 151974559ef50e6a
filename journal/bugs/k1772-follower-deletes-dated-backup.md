# K1772: a followed backup deletes an operator's own backup named `full-20270110`

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** That file vanished from the directory at the next start or pruning.
- **Cause.** Every unlisted `full-` or `changes-` with eight digits counted as the leftover of a crash.
- **Fix.** It deletes only numbers up to a million above the manifest's last.
- **Cost.** None.
- **Tests.** `TestFollowerKeepsBackupThatIsNamedByDate`.
