# K1512: in format 5, a common jump of the clocks expired records and locks

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A cluster of v0.4.0 was stopped, and started with the next release and clocks that were 2 h ahead. All 300 keys with a TTL of 1 h were gone, and a second holder got a lock. v0.4.0 itself kept them.
- **Cause.** Only commits of format 6 have boot clocks, and the records in which v0.4.0 stores them were skipped.
- **Fix.** In format 5, a coordinator reads, stores and reports that record as v0.4.0 does, and the leader turns it into the evidence of T6. The format does not rise while time waits, or the wait would end a minute later with the wrong clocks.
- **Rejected.** Waiting for an operator after every long outage in format 5 would stop each upgrade that restarts all nodes.
- **Cost.** In format 5, one sync of a coordinator's control log for every 250 ms of slew. Hosts whose boot clocks were stopped for over 10 s of the outage wait for `step-time`.
- **Limit.** For up to a second after the format rises, neither kind of evidence exists.
- **Tests.** `TestFormat5DetectsJumpByBootClocks` and `TestFormat5StartsWithoutOperator`.
