# K413: a mass expiry kept a crashed node's log from being removed

State: fixed

- **Found by:** a model, by review. The simulator then showed it, with a window of one hint.
- **Symptom:** the sealed log stayed until a holder had run out of expired records. Scans and backups wait for its removal (L13).
- **Cause:** in each tick, the voter's hints took every free slot before those of the tail (L12) were offered any.
- **Fix:** the two kinds go first in turn.
- **Wrong guess:** the first versions of the test passed without the fix. They did not check that their burst of writes had succeeded, and their tails were nearly empty.
- **Cost:** while a tail has unanswered keys, expiries get about half of the window.
- **Test:** `TestMassExpiryDoesNotKeepSealedLog`.
