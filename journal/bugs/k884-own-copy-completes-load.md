# K884: an acquire after a pause got an unknown outcome

State: fixed

**Found** by two tests that failed once in a whole run: the MQTT example's client connected to a broker that had just been continued, and a Redis client acquired a new key after both other nodes had stopped.

**Cause.** With replica sets, one continuous voter suffices for a load, and a node preferred its own copy. If it was also the key's home, it granted, loaded and sent the acquire without a message from any other node.
The write could not commit, so the result was safe. But it was unknown where it had been "not applied", or had waited for the next incarnation.

**Fix.** A load needs an answer from another node if there is one. A direct write-back needs every voter anyway.

**Rejected.** A confirmation after each load without a lease keeps the local load, but covers only the pause, and adds a state to the owner's pipeline.

**Cost.** One round trip for a load on a node that is one of the key's voters. If both other voters have failed, that load waits for their replacement or return, although a logged write-back could commit.

**Test.** `TestLoadIsNotAnsweredByItsOwnNodeAlone`.
