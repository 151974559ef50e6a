# K1822: the fault tests counted `ErrDrained` alone as an undocumented error

State: fixed

- **Found by** a model that ran an independent checker of the promises after the fix of [K1595](k1595-drained-handle-stays-retryable.md). Its first seed failed.
- **Cause.** That fix added an error which matches none of the classes of v0.5.0. The two classifiers in `test/faulttest` lacked it too, so a write with a request id that met the end of a drain could fail a run.
- **Fix.** They count it as unavailable, as they did before that fix, so the checks of the history are unchanged. Programs that classify errors need the same step.
- **Test.** `TestDrainedErrorAloneIsUnavailable`, in both packages.
