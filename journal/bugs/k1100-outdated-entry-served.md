# K1100: a damaged segment before the checkpoint could return an outdated value

State: fixed

- **Found by** reading the code of checkpoints, before their release. A restart no longer verifies the batches of the earlier segments, whose tags tell a segment from any other. A read verified only its entry's checksum and key, and the checksum does not cover the location.
- **Effect.** If such a file had the contents of an earlier segment, and those had an entry of the same key at the same offset, the read returned the earlier copy. That takes a mixed-up file, or a disk that drops a synced write to a recycled one, and records of a fixed size.
- **Fix.** A read also requires the version that the index has. `TestOutdatedEntryAtLocationOfCurrentOneIsNotServed`.
