# K1591: an event comes twice if its record leaves memory

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A subscriber reads each key 0.5 s after its event, and acknowledges after 1 s. Beside a scan, 80 to 94 of 100 events come again. If the owner drains while the handlers run, 200 of 200 do.
- **Cause.** `Shard.EvictRecords` ignores pending events. The next request loads the record, and `chooseAdoptionDelay` gives no delay after a load.
- **Proposed fix,** untried. Also delay after a load if the event's owner is still a member, and keep such records in `EvictRecords`.
- **Test.** `TestEvictedRecordDoesNotRepeatEventEarly` is the expected failure.
