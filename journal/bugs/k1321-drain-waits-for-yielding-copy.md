# K1321: drains and readiness waited for copies that yielded to takeovers

State: fixed

- **Found by** [a roll of 24 dense nodes](../measurements/dense-roll.md).
- **Symptom.** A drain timed out after 70 s, and restarted nodes were not ready for minutes. The copies that they awaited fetched about 3,000 records a second, and 30,000 to 70,000 once they had yielded for a minute.
- **Cause.** A copy yields while its sources serve takeovers (B12). Only the voter's own readiness exempted it.
- **Fix.** It does not yield if a set names a former voter that drains or has restarted.
- **Cost.** Such a copy competes with the takeovers. After a crash that needs a restart, and the restarted node usually replaces the copy by its own differences ([K1320](k1320-late-restart-waits-for-full-copy.md)).
- **Limit.** A drain that a closed set needs as a source still lasts as long as that copy at full speed.
- **Test.** `replication.TestCopyThatDelaysFormerVoterDoesNotYield`.
