# K471. `roamkv dev` drops the commands of a client that writes and closes

State: open

**Found by** a model, as a tester: at most 7 of 100 such commands ran. None was acknowledged. The fix of K41 caused it.

**Cause.** The kernel keeps no user for a socket that has been closed.

**Fix.** None is possible beside that of K41: the closed socket of the own user and that of another look alike, and accepting both would let every local user write. That was worse, so the fix of K41 stays. `--all-users` accepts such clients, and `serve` is unaffected.

**Cost.** None.

**Test.** `TestOwnUserMayCloseBeforeConnectionIsAccepted`, an expected failure.
