# K471. `roamkv dev` drops the commands of a client that writes and closes

State: open

**Found by** a model, as a tester: at most 7 of 100 such commands ran. None was acknowledged. The fix of K41 caused it.

**Cause.** The kernel keeps no user for a socket that has been closed.

**Fix.** None is possible beside that of K41: the closed socket of the own user and that of another look alike, and accepting both would let every local user write. That was worse, so the fix of K41 stays. `--all-users` accepts such clients, and `serve` is unaffected.

**Tried.** Reading the user of the socket while it closes. On Linux 7.3 it is already in `FIN_WAIT2`, with user 0, at the first query after the client has exited.

**Cost.** None.

**Test.** `TestOwnUserMayCloseBeforeConnectionIsAccepted`, an expected failure.
