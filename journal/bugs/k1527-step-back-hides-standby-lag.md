# K1527: after a step back of a standby's time, its lag reads 0

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** With the mirror down and the time stepped back by 10 minutes, the lag read 0, and `promote` reported no loss of 100 missing writes.
- **Cause.** `Standby.CompleteAt` stayed on the old time, and a negative lag was clamped.
- **Fix.** The map that precedes the step lowers it by the step. The leader ignores a reported time in the future, and the mirror reads the standby's time for each report instead of every 10 s.
- **Cost.** One more request to the standby for each report. If the leader changes amid a step, the lag can read too high until the next report.
- **Test.** `TestStepBackOfStandbyKeepsItsLag`.
