# K117: a crash suspends the repeats of an event

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** an unacknowledged will was repeated after 46 s, not 15 s. By the code, a grace period of over an hour drops it.
- **Cause:** while a token is attached, the header names its process and not the pending events, so voters hint only at the token's limit.
- **Fix:** from format 5, a bit in the header shows the events, and voters hint while the token's process is absent (N11). After a rejoin, a handle whose record has events resumes at once.
- **Rejected:** clearing the bit once an owner has the record. The header has no room for that owner, whose crash would suspend the repeats again.
- **Cost:** one hint a second from each voter for such a record. Hints no longer move a record, so they cause no write.
- **Test:** `TestHeaderOfAttachedTokenShowsPendingEvents`, `TestVoterHintsForEventsOfAbsentHolder`, `TestHandleWithPendingEventResumesAtOnce`, `TestEventIsRepeatedAfterCrashOfNextHolder`.
