# K86: a slow certificate file stops new clients

State: open

- **Found by:** a model, as a tester.
- **Symptom:** at 50 ms for each open, about 40 of 200 clients connected in 5 s. With a hung file none does, and the probes time out.
- **Cause:** `certificateSource.getCurrent` reads both files in every handshake, under one mutex.
- **Tried:** no fix has been built. The password file is already read in the background.
- **Test:** `TestHungCertificateFileFailsNoProbe`, an expected failure.
