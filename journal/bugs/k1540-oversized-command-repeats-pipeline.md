# K1540: an oversized command makes redis-py repeat its pipeline

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** `INCR`, a `SET` of 5 MiB and `INCR` leave the first counter at 4.
- **Cause.** The node closed the connection after its error, so the later commands had no replies.
- **Fix.** It answers `ERR`, discards the command as it arrives, and goes on. A transaction with such a command or `WATCH` is not applied.
- **Cost.** The commands behind an oversized one now run, as after any other error.
- **Test.** `TestOversizedCommandFailsAloneAndKeepsItsConnection`. Two tests had expected the close, and one of them now sends a malformed length.
