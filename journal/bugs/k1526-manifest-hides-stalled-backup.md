# K1526: `MANIFEST` stays fresh while a continuous backup is stalled

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** With one replica set down, the directory was 75 s behind, and `MANIFEST` under 1 s old, so the documented alert did not fire.
- **Cause.** The file was rewritten whenever any of the four readers advanced.
- **Fix.** Its modification time is the present less the lag, and is set before the rename. That also covers a follower that advances but is far behind, and needs no agreement between the clocks of the host and the cluster.
- **Cost.** One system call for each sync.
- **Test.** `TestAgeOfManifestIsItsLag`.
