# K1181: the first piece of a go-redis pipeline ran if an earlier pipeline had its size

State: fixed

- **Found by** a model that read the limits of the manual.
- **Symptom.** A connection completes a pipeline of exactly 4,096 bytes. A later, longer one is split there, and cannot be written in time. Its first piece had run, and the resend applied that again on another node.
- **Cause.** The fix of [K932](k932-pipeline-outlasts-write-timeout.md) remembered that size, to spare pipelines of a fixed size the pause.
- **Fix.** Such a size always gets the pause. The whole pipeline and the first piece are the same bytes, so nothing else tells them apart.
- **Not fixed.** A proxy can cut a pipeline after any command, and delay the rest. Only a pause after every write would cover that, and only up to the pause's length. It is the stall between two commands that K932 leaves, and `ROAM.ONCE` covers it.
- **Cost.** `valkey-benchmark -t set -d 100 -c 8` names no library. Against one node on three busy cores, in thousands of writes a second, over three alternating runs:

| Pipeline | Before | This fix | A pause after every write |
|---|---|---|---|
| 1 command | 6.3 to 8.0 | 6.1 to 8.9 | 0.03 |
| 100 commands | 51 to 66 | 43 to 65 | 2.9 to 3.0 |
| 256 commands, which is 9 times 4,096 bytes | 76 to 111 | 6.9 to 7.1 | 6.9 to 7.2 |

- **Test.** `TestSlowPipelineIsHeldAfterWholeOneOfItsPieceSize`.
