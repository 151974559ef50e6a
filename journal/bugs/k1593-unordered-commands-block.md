# K1593: four commands block a connection after `ROAM.UNORDERED`

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After `ROAM.EVENTS 4000` and one of `SCAN`, `ROAM.LOCATE`, `ROAM.CHANGES` and `SLOWLOG`, a `PING` takes 4 s.
- **Cause.** Those call `WaitUntilIdle` on the connection's reader, which also awaits other keys and waiting commands.
- **Proposed fix,** untried. Wait in the background, and only for earlier writes.
- **Test.** `TestClusterWideCommandDoesNotBlockUnorderedConnection` is the expected failure.
