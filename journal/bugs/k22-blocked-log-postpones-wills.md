# K22: one blocked owner log postpones every will

State: open

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** with the three holders of one log down, no will of any writable record came, and scans and backups failed. After a crash of all nodes, two absent holders block every key.
- **Cause:** N6 counts a log without a tail as an outage of every partition. The waits of scans and keys are deliberate: that log may have a write of any key (L10, L13).
- **Fix:** periods run while a log is blocked, and restart when it gets its tail (N6). A record that gets an owner meanwhile was not blocked by that log, and a blocked one gets none that could end it. An owner decides 1 s after such a load, in case its map lacks the tail.
- **Existence checks:** beside a blocked log, `/v1/exists` asks the key's owner instead of running a barrier, so it works for every key that can be read. A log that blocks after L15 has marked partitions obsolete stops no purge of those.
- **What remains:** scans, backups, purges, and the keys of re-homed partitions wait. The log's owner may have created or written any key, and only its holders have that write. Take two runs that differ only in one such acknowledged write: every running node has the same state in both, so any answer for that key, or any complete scan, is wrong in one. After a crash of all nodes no directory says which keys that owner had. While any holder keeps running, a block takes three absent holders. After a crash of all nodes it takes two, because the one restarted disk may be old (R4). Narrowing the wait would need a durable list of each log's partitions before each first write.
  A whole scan or backup needs the partitions whose home was that owner, and no directory of those survives. A purge waits because the tail may have an obsolete entry of a key that the owner once had (L14).
- **Cost:** the end of a block restarts the periods of all records once. Hints for blocked records fail, and use the voters' windows meanwhile.
- **Test:** `TestBlockedLogPostponesNoOtherWill`, `TestEndOfBlockRestartsGracePeriods`. The wait of scans is the expected failure `TestBlockedLogDelaysNeitherWillsNorScans`.
