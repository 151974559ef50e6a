# K1517: a running mirror deletes the only surviving copy after a loss in its source

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** Seconds after `--accept-data-loss` in the source, the mirror copied again, and the standby lacked all 193 lost keys.
- **Cause.** The follower treated every gap alike.
- **Fix.** The standby stores the source's loss epoch of its last copy. A mirror exits with 3 before a copy across a later loss, until `--accept-source-loss` names that. Every page of a copy and of its feed checks the epoch after its read (M30).
- **Cost.** After a loss, also one from `memory` durability, the standby lags until an operator decides. The same holds for any further copy from nodes of v0.5.0, which report no losses.
- **Rejected.** A flag without a number would stay in the service's definition, and accept every later loss. The position alone cannot store the epoch, since a copy clears it.
- **Test.** `TestMirrorKeepsLastCopyUntilLossIsAccepted`.
