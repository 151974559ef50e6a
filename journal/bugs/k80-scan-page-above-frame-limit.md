# K80: two valid records made every backup fail

**Found by** models, as testers.

**Symptom.** Scans with values, and so backups, timed out on a healthy cluster.

**Cause.** A page has at least two whole copies, each with its request log and stored results. Two of 9 MB exceeded the frame limit.

**Fix.** A page omits the request log and the metadata, so it has at most about 9 MiB. The higher frame limit of [K53](k53-copy-above-frame-limit.md) alone also passed, but scans are repeated on a timer, and duplicates of a 34 MB page took 17 s under the race detector.

**Cost.** None.

**Test.** `TestLargestCopiesCanBeScannedAndMoved`.
