# K46: damage to a log's tag silently dropped its batches

State: fixed

- **Found by:** two models, one as a tester and one by review.
- **Symptom:** one flipped bit in the first 8 bytes of the control log or a holder log removed all batches but the first. A cluster of one issued a token twice, and writes reverted beside an empty disk.
- **Cause:** both logs took their tag from their first header, where no checksum covers it. Every later batch then looked like the former contents of the file.
  A holder log also trusted the generation in a damaged header, and fell back to its older file.
- **Fix:** each log has an end marker, whose checksum covers the tag and the durable end. A log that ends earlier is corrupt. Where the marker is absent or lags, recovery looks for a valid batch under any tag where the next one would be.
  That also protects the files of earlier releases. The holder log no longer counts as corrupt if a read error hides the file that would explain a torn snapshot.
- **Rejected:** extending the batch's checksum to the tag. A node could not have gone back with its disk, and a damaged first sector or last batch would still have passed for a torn write.
- **Cost:** one more write to the page cache for each sync of a log, which was not measured.
- **Tests:** `TestDamageToTaggedLogLosesNoBatchSilently`, `TestMissingFileOfTaggedLogIsCorruption`, `TestReadErrorBesideTornSnapshotIsNoCorruption`. `TestDamageIsDetectedOrHarmless` no longer spares the last batch.
