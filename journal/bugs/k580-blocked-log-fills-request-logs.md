# K580: beside a blocked log, a busy record refused new request ids

State: fixed

- **Found by:** a model, by review. Another showed it on 24 processes.
- **Symptom:** the three holders of one log were down. A handle that needed none of them got 50 ids a second, with results of 1 KB. After 94 s it refused new ids with `TRYAGAIN`. Nothing was lost.
- **Cause:** a blocked log counted as an outage of every partition, so no id expired (O20).
- **Fix:** a blocked log delays only grants (L10). While one is blocked, a record's ids count from when it got its present owner. The end of a block still restarts all periods.
- **Limit:** a record that gets a new owner every 40 s keeps its ids during the block, since none knows whether it had to wait.
- **Cost:** 8 bytes for each owned record with ids.
- **Tests:** `TestRequestIDsExpireBesideBlockedLog`, `TestRequestIDOutlastsOneOfTwoBlockedLogs`.
