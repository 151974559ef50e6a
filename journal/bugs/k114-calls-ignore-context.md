# K114: a settings update ignored its context, and scans failed at once after a pause

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** `UpdateClusterSettings` applied its change with a cancelled context, and its error never matched the context's. `Count` and `Scan` failed with `replication client is closed` if their node was expelled for a moment.
- **Cause:** the update sent its request before it looked at the context, and then replaced the error. A scan did not repeat a page whose incarnation had ended.
- **Fix:** the update checks the context first, and joins its error. `Count` and `Scan` repeat the barrier and each page until the deadline, or the default timeout. A new incarnation passes its own barrier (L13).
- **Cost:** a scan of a blocked partition now fails at its context's deadline, instead of after `Config.Timeout`.
- **Tests:** `TestUpdateClusterSettingsHonoursContext`, `TestScanOutlastsExpulsionOfItsNode`.
