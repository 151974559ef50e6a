# K354: the hints of a blocked tail stopped the wills of available partitions

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** after the loss of a zone and one more voter, 60 of 60 wills of writable records did not come in 60 s.
- **Cause:** holders repeated a hint at every key of the sealed logs, including those of blocked partitions. These filled the window, and got each slot that a timeout freed.
- **Fix:** that of [K83](k83-blocked-partition-stops-barrier.md): a log has one hint in flight for all partitions without a quorum (L15). Hints of tails and of expiries also [go first in turn](k413-mass-expiry-keeps-sealed-log.md).
- **Cost:** none while the voters have a quorum.
- **Test:** `TestBlockedPartitionTakesOneHintSlot`.
