# K378. An import omitted the keys that a new server had received

State: fixed

**Found by** a model, as a tester: with Redis 7, after a failover of the sender during the first slot's move, the import exited with 0 and stored 500 of 1,000 keys.

**Cause.** Only the owners of slots were inspected. The journal of K303 had dismissed this case.

**Fix.** The import fails if a primary without slots has keys. It finds those in `CLUSTER NODES`, and always inspects the given server. A user without that permission who names another server cannot learn that the receiver exists, and then gets every key that a client of the source can read.

**Cost.** Two more connections for each pass. An unreachable primary without slots fails the import, until the source marks it as failed.

**Test.** `TestImportRefusesSlotThatNewServerReceives`.
