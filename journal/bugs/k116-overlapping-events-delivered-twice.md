# K116: overlapping events are delivered twice without a fault

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** a device loses its session every second, and each will is acknowledged after 3 s. 6 of 36 came twice. In the test, that also happens if the record stays on one node.
- **Cause:** a record has one `DueAt` for all its events, which `addEvent` resets only if the list is empty.
- **Fix:** each event stores its own due time, from format 5 (N11).
- **Rejected:** resetting the shared time at each new event, which would keep postponing the repeats of older ones.
- **Cost:** about 6 bytes for each event of a record that has moved.
- **Test:** `TestEachEventOfMovingRecordHasItsOwnDueTime`, `TestOverlappingEventsOfMovingRecordAreDeliveredOnce`.
