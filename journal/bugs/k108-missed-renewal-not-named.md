# K108: the status named no node that had missed a renewal

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** two of three nodes got the new certificate, and the status listed no problem.
- **Cause:** `listRotationProblems` compared only the authorities.
- **Fix:** it also names the nodes whose certificate is not the newest, unless each of three or more nodes has its own.
- **Cost:** two nodes with separate certificates get a warning.
- **Test:** `TestOverviewNamesNodeThatMissedRotationStep`.
