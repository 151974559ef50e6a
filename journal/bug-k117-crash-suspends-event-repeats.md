# K117: a crash suspends the repeats of an event

State: open

- **Found by:** a model, as a tester.
- **Symptom:** an unacknowledged will was repeated after 46 s, not 15 s. By the code, a grace period of over an hour drops it.
- **Cause:** while a token is attached, the header names its process and not the pending events, so voters hint only at the token's limit.
- **Tried:** no fix has been built.
- **Test:** `TestEventIsRepeatedAfterCrashOfNextHolder`, an expected failure.
