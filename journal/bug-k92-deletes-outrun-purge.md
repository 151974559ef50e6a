# K92: with few partitions, deletes outrun the purge

State: open

- **Found by:** a model, as a tester.
- **Symptom:** with 12 partitions and 300 deletes a second, stored keys rose to 379,000 in 27 minutes, with no live record.
- **Cause:** `listTombstones` cuts its list at `MaxPurgeBytes`, and nothing starts another round before the next repair, 10 minutes later (R9).
- **Tried:** no fix has been built. The default of 4,096 partitions is far from the limit.
- **Test:** `TestOneRepairPurgesAllDueTombstones`, an expected failure.
