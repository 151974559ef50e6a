# K1593: four commands block a connection after `ROAM.UNORDERED`

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After `ROAM.EVENTS 4000` and one of `SCAN`, `ROAM.LOCATE`, `ROAM.CHANGES` and `SLOWLOG`, a `PING` takes 4 s.
- **Cause.** Those call `WaitUntilIdle` on the connection's reader, which also awaits other keys and waiting commands.
- **Fix.** After `ROAM.UNORDERED`, `SCAN`, `KEYS`, `DBSIZE`, `ROAM.CHANGES` and `ROAM.LOCATE` wait in the background, and for no waiting command. The last waits only for its key. `SLOWLOG` does not wait.
- **Cost.** They may then see later writes of their connection. More than 16 of them that have not started still hold it up, as do the commands that change its protocol or its user.
- **Tests.** `TestCommandThatFollowsOthersDoesNotBlockUnorderedConnection`.
