# K742. In a roll, an id applied after an upgraded node had refused it permanently

State: fixed

**Found by** a model, as a tester of a cluster with nodes of 54dce99. Another traced it with three processes: after `ERR a queue cursor is required` from an upgraded node, the id applied under the holder's token on 50 of 50 keys of an old owner, and on none of 50 of an upgraded one.

**Cause.** Only the owner can make that refusal final (K550), and an old one logs nothing for it. The upgraded node reported it as final all the same.

**Fix.** Before format 5, the refusal is retryable if an old owner has answered, or if the answer may be the replay of an old owner's. The error still names the cursor. A repeat of an applied id returns its result as before.

**Cost.** During a roll, a trim by key with a plain number and a new id gets `TRYAGAIN` in place of `ERR`, until the key's owner is upgraded.

**Test.** `TestRefusalByKeyIsRetryableIfEarlierReleaseMayHaveDecided`.
