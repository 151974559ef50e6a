# K802: a command that times out blames the HTTP port

State: fixed

**Found** by a model that followed the manual as an operator.

**Symptom.** With partitions unavailable, `backup --timeout 5s` said "cannot reach a node's HTTP port", although it had connected. With 20 s it named the missing quorum.

**Cause.** The client reported every failed `GET` as a failed connection, and its timeout ended before the node's. Every command that reads had this fault.

**Fix.** The client says "no reply" if it has connected. After that, or after any answer that the node is unavailable, the command fetches the status and prints its critical problems.
Sending the client's deadline to the node was rejected: each wait in the node would need its own diagnosis, and a node of the previous release would ignore it.

**Cost.** A command that fails can take 1 s longer than its `--timeout`.

**Test.** `TestCommandThatTimesOutBeforeItsNodeNamesTheOutage`.
