# K423: a clock past the certificate's end kept a node down

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** `serve` exited with 2, after which systemd does not restart it, even once the clock is right.
- **Cause:** only a clock behind the certificate was exempt from that code.
- **Fix:** both directions exit with 1.
- **Test:** `TestClockAheadOfCertificateIsNoUsageError`.
