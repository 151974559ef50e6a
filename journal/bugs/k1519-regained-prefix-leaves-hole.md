# K1519: readers silently lack records after their user regains a prefix

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** A promoted standby lacked up to 17,000 records, a followed backup passed `--check` without them, and `changes` omitted 100 writes.
- **Cause.** Followers compared the prefixes only now and then, and a cursor did not store them.
- **Fix.** The check of [K1518](k1518-backup-claims-lost-prefix.md) covers each page of a follower. From format 7, a cursor also has hashes of its user's prefixes and of its request's prefix, and any wider use gets a gap (F3).
- **Cost.** A filtered cursor is about 23 characters longer. Hashes cannot show that one list of prefixes is within another, so a user that only loses one gets a gap too.
- **Test.** `TestFollowerCopiesAgainAfterItsUserRegainsPrefix`, `TestMirrorCopiesAgainAfterItsUserRegainsPrefix` and `TestCursorServesOnlyKeysThatItHasCovered`.
