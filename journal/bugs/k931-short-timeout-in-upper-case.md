# K931: go-redis 8 with upper-case commands and a `ReadTimeout` of 250 ms applied a write twice

State: fixed

**Found** by a model, as a tester.

**Cause.** Such a client may be `nc`, which closes its output and still reads. So its close counted as a timeout only after a stall of 0.5 s.

**Fix.** That holds only for a close within 0.2 s of the pipeline's start, which is no timeout. A later one needs a stall of 0.2 s, as in lower case. Two runs with a paused owner repeated 3 and 6 of 8 increments before, and none after.

**Cost.** A half-close that the node reads late, as behind a long pipeline, counts after a stall of 0.2 s instead of 0.5 s.

**Test.** `TestCloseOfUpperCaseClientIsTimeoutUnlessItFollowsInputAtOnce`.
