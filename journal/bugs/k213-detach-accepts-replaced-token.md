# K213: DETACH accepts a replaced token

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** a node that woke from a pause answered `OK` to `ROAM.RELEASE ... DETACH`, although a takeover had been acknowledged.
- **Cause:** the reply said only whether the process had a handle, current or not.
- **Fix:** the command is a request through the handle, so it waits for a resume or a confirmation as a read does. It ends the handle even if it times out, and then answers `UNKNOWN`.
- **Rejected:** a read followed by the old call, for which a pipeline would wait at each key.
- **Cost:** a round trip to the voters.
- **Test:** `TestDetachDoesNotAcceptTokenThatWasReplacedDuringIsolation`, `TestRaceDetachingRequestFollowsTakeover`, `TestDetachingRequestSucceedsOnlyForCurrentHandle`.
