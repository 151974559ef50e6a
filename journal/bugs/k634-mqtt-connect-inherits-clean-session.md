# K634: an interrupted MQTT connect made a clean session persistent

State: fixed

**Found** by a model, as a tester's lead. The next connect without a clean start got "session present", and the clean session's subscriptions.

**Cause.** The acquire marked the record as persistent, and only a second write deleted the clean session's state.

**Fix.** The write that deletes the state sets the mark.

**Cost.** The first connect of a persistent session takes two commits instead of one. Later connects take one.

**Test.** `TestInterruptedConnectDoesNotMakeCleanSessionPersistent`.
