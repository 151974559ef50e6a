# K1501, K1502, K1503: owners ignored a loss of writes

State: fixed

- **Found by** models, as testers of 581ae35d.
- **Symptom.** After an accepted loss, owners served records that no disk had, until they restarted (K1503). They also logged patches against those versions, so one later crash lost new acknowledged writes (K1501). With `memory` durability, a crash of three voters had that effect without an operator (K1502).
- **Cause.** An owner took its committed copy for stored, whatever the map said. So did handovers and reclaims.
- **Fix.** The map records a loss in each partition (R23), and owners write their records there again, as whole values, before any read, patch or handover (R24). In format 6 they do that for all partitions.
- **Rejected.** Dropping the records would be consistent too, but would end their sessions and discard their last copies.
- **Cost.** One write for each owned record of such a partition. With `memory` durability and no owner log, those records are not readable while their three voters are down. Three fields of format 7.
- **Limit.** A scan can omit a record that its owner has yet to rewrite.
- **Tests.** `TestOwnerStoresItsRecordsAgainAfterLoss`, `TestRecordIsNotReadUntilItIsStoredAgain`, `TestLoggedWriteAfterAcceptedLossNeedsNoLostBase`, `TestLoggedWriteAfterLossOfUnsyncedWritesNeedsNoLostBase`, `TestRaceHandoverCrossesLoss` and `TestRecordIsNotReclaimedAcrossLoss`.
