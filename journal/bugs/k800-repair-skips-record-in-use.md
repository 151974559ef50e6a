# K800: a restore of some keys skips records in use, and exits with 0

State: fixed

**Found** by a model that followed the manual as an operator.

**Symptom.** The manual said to delete a damaged record and then restore its key. A device wrote the record in between. The restore counted it as "already written" and exited with 0, and the record had only the device's new field.
An import likewise exited with 0 after it had kept a key with other contents.

**Cause.** A write that found contents could not tell an earlier run of the same command from another writer.

**Fix.** The write also reads the record, in the same step. If the contents differ from those sent, the command names the key and exits with 3. The comparison ignores the expiry, the order of fields and the numbers of a queue, so a repeat still succeeds.
`restore --overwrite` deletes and writes a record in one step, which leaves no gap for the device.

**Cost.** A key that exists is returned to the node that runs the write. During a roll, a node of the previous release reports no differences, and refuses `--overwrite`.

**Tests.** `TestRepairNamesRecordThatItsDeviceHasWrittenAgain`, `TestOverwriteKeepsRecordWhoseReplacementIsTooLarge`.
