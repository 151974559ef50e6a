# K86: a slow certificate file stops new clients

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** at 50 ms for each open, about 40 of 200 clients connected in 5 s. With a hung file none does, and the probes time out.
- **Cause:** `certificateSource.getCurrent` reads both files in every handshake, under one mutex.
- **Fix:** the files are read in the background, like the password file. Handshakes and the status use the certificate in memory.
  Likewise, a node that stops no longer waits for a hung read of its credentials directory.
- **Cost:** a new certificate takes effect after up to 0.5 s, not at the next handshake.
- **Tests:** `TestCertificateRotation`, `TestHungCertificateFileFailsNoProbe`, `TestCloseDoesNotWaitForHungCredentialsFile`.
