# K1580: in Python, `on_change` stops after it has awaited a cancelled future

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The callback awaits a future that other code cancels. It is never called again, although the session still writes.
- **Cause.** `_run_callback` catches only `Exception`. The `CancelledError` ends `_repeat_on_change` with `_is_reporting_changes` set. The same error ends `handle_events`.
- **Proposed fix,** untried. Treat it as a failure unless the task is being cancelled.
- **Test.** None. It has not been written.
