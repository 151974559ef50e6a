# K1547: a reload accepts a user with the password of `password_file`

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** That password wrote any key under a `healthy` status, and no node could start again.
- **Cause.** Only a listener compared the passwords of the three files. A reload saw one file.
- **Fix.** A reload of any of them runs the check of a start, under one mutex. After a conflict the previous contents stay, the status names the file, and the file applies once the conflict has ended.
- **Cost.** A password moves between two files only by leaving the first. Two files cannot exchange passwords in one step.
- **Tests.** `TestReloadRefusesPasswordOfAnotherFile`. `TestPasswordsOverlapDuringRotation` expected the conflict to be accepted, and now requires its refusal.
