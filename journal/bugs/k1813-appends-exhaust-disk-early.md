# K1813: records that grow by appends exhaust a disk early

State: open

- **Found by** a model, as the rest of [K1812](k1812-compaction-of-patches-fills-disk.md), on real processes.
- **Symptom.** 100 queues of 360 KB fill 71% of a disk of 48 MiB. It becomes `exhausted`, and some trims time out, for 30 s or until keys are deleted. No disk fails, and no entry is lost. In the store's tests, that level can begin at 50% of live data.
- **Cause.** The patches of many records share their segments, which leave only once all of those records have been rewritten. That needs room for the appended bytes twice. A trim that is sent as a whole value is dropped meanwhile.
- **Tried.** Compacting the bases first, which helps while the room holds the appended bytes, and a larger minimum of room.
- **Option.** On a disk that is over 40% live, a voter could refuse a patch once its chain has grown by a quarter. Queues would then be written whole more often.
- **Workaround.** Delete keys.
- **Test.** `TestAppendsReachReserveBeforeDiskIsExhausted`.
