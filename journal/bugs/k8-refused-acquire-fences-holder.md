# K8: a refused acquire fences the connected holder

State: fixed

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** an acquire ends with `UNKNOWN`, and its node is expelled for a moment. A third client's acquire with `IFTOKEN` or a lower generation is refused, and the holder is fenced although no acquire succeeded. By the code, a ninth provisional token also drops the real holder's.
- **Cause:** `refuseAcquire` makes the provisional token final as soon as its process is absent (H22).
- **Fix:** every such acquire fails retryably for the first 5 s of the absence, as a resume already did, and so does a ninth provisional token. That covers a pause.
- **What remains:** a longer absence. The owner sees the same record and maps whether the absent node had returned its token, or an error. In the first case the refusal is right and must be final. In the second the holder should stay. Accepting the acquire instead would pass a generation that may have succeeded, and keeping only the higher generation would apply half an acquire. Only waiting tells the cases apart, and a crashed node never answers. [Waiting for a grace period](../design/failed-acquires.md) was tried for resumes and failed, so the holder's own resume ends its token after 5 s anyway. For the same reason, a longer wait for third clients alone would save no session.
- **Cost:** after a crash, a stale acquire gets `TRYAGAIN` for up to 5 s before `FENCED`, if the record's last acquire replaced a live token and has not written since.
- **Test:** `TestRefusalDuringPauseOfFailedAcquirerLeavesHolder`, `TestFullChainOfReplacedTokensAwaitsPausedProcess`. `TestRefusalDuringLongAbsenceOfFailedAcquirerLeavesHolder` is an expected failure. The original script retries until it is refused, so it now shows the longer absence. With one attempt it passes.

## Fix of the rest

The proof above takes the undoing of acquires as given. A committed acquire is now [final](../design/final-acquires.md), so the commit fences the holder, and no refusal writes.
`TestRefusalDuringAbsenceOfFailedAcquirerChangesNothing` replaces the three tests. It compares the stored copy before and after refusals at 0, 1 and 10 s of the absence. The wait of 5 s is gone.
