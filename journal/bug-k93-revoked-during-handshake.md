# K93: a certificate that is revoked during a handshake stays valid

State: open

- **Found by:** a model, as a tester.
- **Symptom:** a node delays its hello until the others have loaded the new `ca.crt`. It then stays a member, and reads and writes.
- **Cause:** the certificate is verified in the TLS handshake, but the connection is listed only after the hello, so `reloadCredentials` misses it.
- **Tried:** no fix has been built.
- **Test:** `TestCertificateRevokedDuringHandshakeIsRefused`, an expected failure.
