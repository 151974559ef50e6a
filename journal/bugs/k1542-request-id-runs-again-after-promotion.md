# K1542: a session client applies a write twice across a promotion

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** The source committed and mirrored 20 increments, and failed before its replies. The client's retries reached the promoted standby, and every counter became 2.
- **Cause.** Neither a mirror nor a backup copies request logs, and the new cluster ran every id that it did not know.
- **Fix.** An id whose time precedes `Settings.RestoredAt` gets `request id expired` (O22). The owner enforces that, so it covers every client, and restores too.
- **Cost.** A request that began before the promotion has an unknown outcome, even if it never ran. So has one whose client's clock is behind, for as long as that error.
- **Limit.** The id's time comes from the client, which leaves [K1730](k1730-fast-clock-repeats-after-promotion.md).
- **Test.** `TestPromotedStandbyRefusesRequestIDsOfItsSource`.
