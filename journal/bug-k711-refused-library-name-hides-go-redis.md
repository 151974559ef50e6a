# K711: go-redis with a space in its `IdentitySuffix` applied a pipeline four times in a drain

State: fixed

**Found** by a model, as a tester. With the suffix `my app`, a pipeline of `ROAM.ACQUIRE` and `INCR` left the counter at 4 (5 of 5).

**Cause.** The node refuses such a name, as Valkey does, and so did not know the library. go-redis ignores that error, and resends after a `TRYAGAIN` with text.

**Fix.** A refused name still identifies go-redis, and can declare its timeout. The suffix of a name of over 256 bytes is ignored.

**Limit.** go-redis 9.0 and 9.1 send no `CLIENT SETINFO`, and resent in the same way. A node cannot tell them from clients whose users need the text, so they need `MaxRetries` -1, as with `DisableIdentity`.

**Cost.** None.

**Test.** `TestRefusedLibraryNameStillIdentifiesGoRedis`.
