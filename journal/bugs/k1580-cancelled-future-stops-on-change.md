# K1580: in Python, `on_change` stops after it has awaited a cancelled future

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The callback awaits a future that other code cancels. It is never called again, although the session still writes.
- **Cause.** `_run_callback` catches only `Exception`. The `CancelledError` ends `_repeat_on_change` with `_is_reporting_changes` set. The same error ends `handle_events`.
- **Fix.** `run_callback`, which runs all callbacks and event handlers, turns that error into an ordinary failure unless its own task is being cancelled. The callback is then reported and repeated.
- **Test.** `test_on_change_is_repeated_after_it_has_awaited_cancelled_future`.
