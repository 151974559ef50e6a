# K108: the status names no node that has missed a renewal

State: open

- **Found by:** a model, as a tester.
- **Symptom:** two of three nodes get the new certificate, and the status lists no problem.
- **Cause:** `listRotationProblems` compares only the authorities.
- **Tried:** no fix has been built.
- **Test:** `TestStatusNamesNodeThatMissedRenewal`, an expected failure.
