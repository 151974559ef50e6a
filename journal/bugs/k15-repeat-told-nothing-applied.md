# K15: a repeat with a recomputed argument was told that nothing was applied

State: fixed

**Found** by a model, by review. A client that put the current time into each attempt got `request id reused: ... nothing was applied`, although its first attempt was applied.
If its token had ended, or its acquire was now refused, it got `FENCED`, which also means not applied.

**Cause.** The message described only the repeat, and the owner preferred `FENCED` to it.

**Fix.** The owner reports a logged id before it looks at the token, for other arguments as for equal ones (O14). The error says that the earlier request has run and that its changes remain.
It stays a rejection, because the store cannot tell such a repeat from a second write with a mistaken id.

**Test.** `TestRepeatWithOtherArgumentsLearnsOfFirstRun`.
