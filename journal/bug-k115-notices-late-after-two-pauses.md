# K115: two short pauses delay notices by minutes

State: open

- **Found by:** a model, as a tester.
- **Symptom:** with 25,000 idle handles, 169 of 200 notices were missing 40 s after both nodes were back.
- **Cause:** `tokenReporter.backlogs` is lost with the reporter's incarnation. The only fallback is the sweep, at 100 handles a second.
- **Tried:** no fix has been built.
- **Test:** `TestNoticesOutlastPauseOfTheirSource`, an expected failure.
