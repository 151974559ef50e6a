# K39: a takeover is reported up to 10 s late

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** a takeover succeeds, and its node crashes before both its report and its first write. The old handle cannot write, but ends up to 10 s later. Working nodes also [reported isolation](isolation.md) at a load average of 150, which no test shows.
- **Cause:** the resume waits, because the new token may still be withdrawn (H22).
- **Tried:** [not waiting](failed-acquires.md#what-failed) let a pause of half a second fence the real holder.
- **Test:** `TestTakeoverIsReportedPromptlyAfterCrashOfNewHolder`, an expected failure.
