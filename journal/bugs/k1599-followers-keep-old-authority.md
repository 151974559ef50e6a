# K1599: after a change of the CA, the mirror, a followed backup and `changes` retry for ever

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** All three kept running, and delivered nothing. `changes` logged only its first failure.
- **Cause.** The client read its authorities once.
- **Fix.** It reads the file for each connection, and keeps the last valid contents. `changes` logs a lasting failure in each `--timeout`, like the others.
- **Elsewhere.** A follower also retried for ever if its source was created again as a standby. Each read of changes now names the creation (`TestSourceThatIsCreatedAgainAsStandbyRefusesFollower`).
- **Cost.** One read of a file for each TLS handshake.
- **Test.** `TestClientFollowsItsAuthorityFile`.
