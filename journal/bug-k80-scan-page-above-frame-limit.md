# K80: two valid records made every backup fail

**Found by** models, as testers.

**Symptom.** Scans with values, and so backups, timed out on a healthy cluster.

**Cause.** A page has at least two whole copies, each with its request log and stored results. Two of 9 MB exceeded the frame limit.

**Fix.** That of [K53](bug-k53-copy-above-frame-limit.md).

**Cost.** None.

**Test.** `TestLargestCopiesCanBeScannedAndMoved`.
