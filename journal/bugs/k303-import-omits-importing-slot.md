# K303. An import omitted the keys of a slot that only its receiver showed as open

State: fixed

**Found by** a model that tried to break the fix of K68, with a failover of Redis 7 during a resharding.

**Cause.** Only the sender's state was checked, and a key that its slot's owner lacked counted as expired.

**Fix.** The import also fails for a slot that is being received, and for any key that a server returns from another's slot. [K378](k378-import-omits-new-receiver.md) is the case of a receiver without slots.

**Cost.** One hash for each key of a cluster.

**Test.** `TestImportRefusesSlotThatOnlyItsReceiverShowsAsOpen`.
