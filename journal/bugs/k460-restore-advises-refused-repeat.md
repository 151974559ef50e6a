# K460. A restore that was interrupted at its end advised a repeat that is refused

State: fixed

**Found by** a model, as a tester: the lead came from reading the code, and a test that drops the last reply confirmed it.

**Cause.** Every interruption got the same advice, but the request that ends the restore may have taken effect.

**Fix.** The command says that every record is written, and to repeat it only if the status still asks for the restore.

**Rejected.** Letting the repeat succeed. An operator who restores the same backup later, to undo changes, would get exit code 0 and no records.

**Cost.** None.

**Test.** `TestRestoreInterruptedAtItsEndAdvisesNoRefusedRepeat`.
