# K1260: the feed returned an existing record as deleted

State: fixed

- **Found by** a model's checker on 28 processes, just after the restart of a zone, once in about a million changes. No release had it.
- **Symptom.** `ROAM.CHANGES` returned a hash as deleted, with the version under which it had returned its contents before. A mirror or a continuous backup could have lost the record. So could any scan with values, such as a backup, beside a demoted voter.
- **Cause.** While a partition has a closed set, a change of the members restarts its scans under the same number. The new attempt chose its source of values again, but kept the id. It thus took that voter's reply to the earlier attempt, which had only headers.
  This was derived from the code and reproduced in a scripted test. The logs of the run do not show which replies were merged.
- **Fix.** Each attempt has its own id (R16).
- **Cost.** None. The restarted scan already asked every source again.
- **Test.** `replication.TestRaceScanReplyWithoutValuesArrivesInNextAttempt`.
