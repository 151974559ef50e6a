# K1525: a part's cursor that is used without its part silently omits the other keys

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** After `changes --part 0/2`, the same cursor file without `--part` returned 111 of 200 keys.
- **Cause.** A request without a part kept the cursor's range.
- **Fix.** A missing part is part 0 of 1, which such a cursor does not cover (F3).
- **Cost.** A reader that named its part only in its first request must now name it in each.
- **Test.** `TestCursorServesOnlyKeysThatItHasCovered`.
