# K22: one blocked owner log postpones every will

State: open

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** with the three holders of one log down, no will of any writable record came, and scans and backups failed. After a crash of all nodes, two absent holders block every key.
- **Cause:** N6 counts a log without a tail as an outage of every partition. The waits of scans and keys are deliberate: that log may have a write of any key (L10, L13).
- **Tried:** no fix has been built. An owner could ignore blocked logs for the records that it has. The other waits keep an old disk from losing writes.
- **Test:** `TestBlockedLogPostponesNoOtherWill`, an expected failure.
