# K116: overlapping events are delivered twice without a fault

State: open

- **Found by:** a model, as a tester.
- **Symptom:** a device loses its session every second, and each will is acknowledged after 3 s. 6 of 36 came twice. In the test, that also happens if the record stays on one node.
- **Cause:** a record has one `DueAt` for all its events, which `addEvent` resets only if the list is empty.
- **Tried:** no fix has been built. Each event needs its own due time.
- **Test:** `TestOverlappingEventsOfMovingRecordAreDeliveredOnce`, an expected failure.
