# K425: `safe-to-stop --zone` could count on a node of that zone

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** shown with a scripted server: a node that rejoined between the command's two requests was not among the stopping nodes.
- **Cause:** the command lists the zone's members, and then checks those names.
- **Fix:** after a safe verdict it lists them again, and repeats the check if they differ. A node that stays absent already counts as gone.
- **Test:** `TestZoneCheckIncludesNodeThatRejoinsMeanwhile`.
