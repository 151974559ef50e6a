# K92: with few partitions, deletes outran the purge

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with 12 partitions and 300 deletes a second, stored keys rose to 379,000 in 27 minutes, with no live record.
- **Cause:** a voter cut its list of tombstones at 1 MiB, and nothing started another round before the next repair, 10 minutes later (R9).
- **Fix:** the list has any number of pages. A voter sends its next page once the others have sent as many, so a slow link gets no queue. A lost page postpones only the tombstones from there on.
- **Limit:** it needs format 5 (K40), because an earlier release takes each page for a whole list.
- **Cost:** 40 bytes for each due tombstone during a purge.
- **Tests:** `TestOneReconfigurationPurgesListOfManyPages`, `TestTombstonePagesWaitForSlowestVoter`, and `TestOneRepairPurgesAllDueTombstones` on real processes.
