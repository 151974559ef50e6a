# K18: `PUSH` and `QUEUE` lose notices in a reconnect

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** if the connection breaks while a notice is on its way, no later call returns it.
- **Cause:** neither option has a cursor or an acknowledgement, so a notice is removed when it is written.
- **Tried:** `LEASE` with `ROAM.NOTICES` has a cursor, and replaces both. The old options were deprecated, not fixed.
- **Test:** `TestLossNoticeOutlastsReconnect`, an expected failure.
