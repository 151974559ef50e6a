# K581: a holder whose disk refused a seal record stayed unready

State: fixed

- **Found by:** a model, by review. Another showed it on 24 processes.
- **Symptom:** the three holders of a log crashed and restarted, and one's disk then refused writes. The others recovered and removed the log, but that node was unready until its disk worked. A demoted node should serve its own records.
- **Cause:** a merged copy stays in doubt until its seal record is durable (L8). That outlasted the copy.
- **Fix:** the doubt ends with the node's last complete copy.
- **Guessed wrong:** a restart on a disk that refused writes from the start did not show it, in two runs.
- **Cost:** none.
- **Test:** `TestUnsyncedSealOfRemovedLogIsNotDoubtful`.
