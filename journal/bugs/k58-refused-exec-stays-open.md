# K58: an `EXEC` with a refused prefix left the transaction open

**Found by** a model, as a tester.

**Symptom.** Later writes got `QUEUED`, and were lost.

**Cause.** The error named the prefix as the refused command, so the transaction did not see its `EXEC`.

**Fix.** After any refusal, `findPrefixedCommand` finds the command behind the prefixes. A `WATCH` behind a refused prefix now causes a conflict too.

**Cost.** None.

**Tests.** `TestExecWithRefusedPrefixEndsTransaction`, `TestWatchWithRefusedPrefixCausesConflict`.
