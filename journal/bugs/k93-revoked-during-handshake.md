# K93: a certificate that is revoked during a handshake stays valid

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** a node delays its hello until the others have loaded the new `ca.crt`. It then stays a member, and reads and writes.
- **Cause:** the certificate is verified in the TLS handshake, but the connection is listed only after the hello, so `reloadCredentials` misses it.
- **Fix:** a connection remembers under which credentials, and until when, its peer was verified. Both ends check that after the hello, and then twice a second.
  So a connection also ends when the peer's certificate expires, which nothing checked before.
- **Cost:** a cluster whose certificates expire stops at once, and no longer as its connections break. A connection that was open is still read for 2 s.
- **Tests:** `TestCertificateRevokedDuringHandshakeIsRefused`, `TestConnectionEndsWhenCertificateExpires`.
