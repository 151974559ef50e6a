# K1503: after an accepted loss, owners served records that no disk had

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The operator's check after the loss found every record. They vanished at their owner's next restart.
- **Cause.** The owner took its copy in memory for stored.
- **Fix.** That of [K1501](k1501-owners-ignore-loss.md): an owner stores such a record again before it reads it (R24), which also saves it.
- **Tests.** `TestOwnerStoresItsRecordsAgainAfterLoss` and `TestRecordIsNotReadUntilItIsStoredAgain`.
