# K115: two short pauses delay notices by minutes

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with 25,000 idle handles, 169 of 200 notices were missing 40 s after both nodes were back.
- **Cause:** `tokenReporter.backlogs` is lost with the reporter's incarnation. The only fallback is the sweep, at 100 handles a second.
- **Fix:** if any other member has left since the process's absence began, or leaves during its sweep, the remaining handles resume as fast as their window allows (H17).
- **Rejected:** keeping the backlogs across incarnations, which does nothing for a crash or a drain.
- **Cost:** when several nodes pause together, each resumes all of its handles at once, 128 at a time.
- **Test:** `TestNoticesOutlastTheirReporter`, `TestNoticesOutlastPauseOfTheirSource`.
