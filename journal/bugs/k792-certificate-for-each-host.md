# K792. The status calls the certificates of hosts with several nodes outdated

State: open

**Found by** a model, as a tester of the fix of K754. With six nodes and three certificates from the manual's openssl command, the status named four nodes as outdated (2 of 2 runs). It stayed `healthy`.

**Cause.** External certificates are exempt from the comparison only if no two nodes share one.

**No fix was tried.** Exempting them all would hide a missed renewal of a shared external certificate.

**Test.** `TestExternalCertificateForEachHostIsNoProblem`, an expected failure.
