# K1730: a client whose clock is ahead can repeat a write across a quick promotion

State: open

- **Found by** a model, as the rest of [K1542](k1542-request-id-runs-again-after-promotion.md).
- **Symptom.** The time of a request id leads the standby's by more than the time from its first attempt to the promotion. Its retry applies a second time. A source accepts a lead of at most 10 s.
- **Cause.** A mirror copies no request logs, so only the id's time shows that it precedes the promotion.
- **Workaround.** Promote at least 10 s after the source has stopped, plus any time by which the standby's clocks are behind the source's.
- **Options,** compared by reasoning. Only the last covers a difference between the two clusters' times.

| Option | Cost |
|---|---|
| Refuse the ids up to 10 s after a record's last mirrored write | After a quick promotion, new writes of busy records have an unknown outcome for up to 10 s |
| Let a promotion wait until 10 s after the mirror's last report | A quick promotion takes up to 10 s longer, and needs a limit for a source that still runs |
| Mirror the highest time of each record's ids | Exact, but a new field in each copy and in the feed |

- **Test.** `TestPromotedStandbyRefusesRequestIDOfFastClock`.
