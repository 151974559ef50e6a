# K901: a reader took two restarted disks although a continuous member had rejoined

State: fixed

- **Found by** a model, in a review of R4 against the code.
- **Cause.** A reader waits for a running continuous member rather than trust two restarted disks. The code looked for that member by its incarnation, so it missed a process that had been expelled and had rejoined.
  Two old disks, or two power losses with `memory` durability, then lost writes that a running node still had.
- **Fix.** It looks for the process, as every other test of continuity does.
- **Test.** `TestRejoinedProcessIsAwaitedBeforeRestartedDisks`.
