# K1591: an event comes twice if its record leaves memory

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A subscriber reads each key 0.5 s after its event, and acknowledges after 1 s. Beside a scan, 80 to 94 of 100 events come again. If the owner drains while the handlers run, 200 of 200 do.
- **Cause.** `Shard.EvictRecords` ignores pending events. The next request loads the record, and `chooseAdoptionDelay` gives no delay after a load.
- **Fix** (N11). Before a scan, the sweep or a drain releases a record whose event is sent or due, the owner stores the time of its repeat. Any later owner waits until then.
  A delay after every load, as first proposed, would have postponed the events that nobody had yet, and missed an owner that has left.
  A first version missed the events that are sent as their record leaves, and 44 of 100 still came twice.
- **Cost.** One write for such a release. If no subscriber takes the event as it leaves, its next attempt can be 15 s later, as after a handover.
- **Test.** `TestEvictedRecordDoesNotRepeatEventEarly`, `TestEventThatIsSentAsItsRecordLeavesIsNotRepeatedEarly`.
