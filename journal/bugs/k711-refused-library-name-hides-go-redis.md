# K711: go-redis without an accepted library name applied a pipeline four times in a drain

State: fixed

**Found** by a model, as a tester. A pipeline of `ROAM.ACQUIRE` and `INCR` left the counter at 4 (5 of 5) with go-redis 9.0 and 9.1, and with the `IdentitySuffix` `my app`.

**Cause.** go-redis resends after a `TRYAGAIN` with text, and the node knew it only by an accepted `CLIENT SETINFO`. Versions 9.0 and 9.1 send none, nor does any with `DisableIdentity`. A name with a space is refused, as in Valkey, and go-redis ignores that error.

**Fix.** A refused name still identifies go-redis, and can declare its timeout. The suffix of a name of over 256 bytes is ignored.
go-redis 9 also opens each connection with `hello` and a version, in lower case. Such a connection gets `TRYAGAIN` with no text, unless it names another library.

**Rejected.** Omitting the text for every client without a name, which would take the reason from redis-cli and others.

**Limit.** A client that is known only by its `hello` gets no time limit for its pipelines. It cannot declare its `ReadTimeout`, and a full-duplex `AutoPipeline` depends on having none. So it still resends after its own timeout, like other libraries, unless `MaxRetries` is -1.

**Cost.** Any other client that sends a lower-case `hello 2` or `hello 3`, and no library name, gets no reason either.

**Tests.** `TestRefusedLibraryNameStillIdentifiesGoRedis`, `TestHelloOfGoRedisOmitsReasonUnlessAnotherLibraryIsNamed`.
