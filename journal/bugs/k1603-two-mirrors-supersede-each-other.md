# K1603: two supervised mirrors supersede each other for ever

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** They exited 37 times in 70 s, and finished no copy.
- **Cause.** Each start during a full copy began another, which ended the running mirror.
- **Fix.** A mirror reports every second during its copy. One that starts waits until that copy has finished, or its reports have ended for 5 s (M30).
- **Cost.** A mirror that restarts after its own interrupted copy waits 5 s.
- **Test.** `TestSecondMirrorWaitsForCopyInProgress`.
