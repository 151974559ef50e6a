# K713: the gateway example acknowledged distinct messages without counting them, and gave two devices one session

State: fixed

**Found** by a model, as a tester. `SEND order 1` and `SEND order 2` both got `ACK 1`, as did ids that differed only in a byte of invalid UTF-8. Two such device names shared a session.

**Cause.** `fmt.Sscanf` stops at any Unicode space, ignores the rest of the line, and replaces invalid bytes.

**Fix.** The gateway splits a line at spaces and tabs, keeps all other bytes, and answers a wrong number of arguments with `BYE`.

**Cost.** A line with extra arguments is now refused, and a device whose name is invalid UTF-8 gets a new session.

**Test.** `TestDistinctIDsAreNeverMerged`.
