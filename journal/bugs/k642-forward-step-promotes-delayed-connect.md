# K642: after a forward `step-time`, a CONNECT that had waited in a paused MQTT broker replaced a later connection

State: fixed

**Found** by a model, as a tester of the fix of K571. With a step of an hour during the pause, 20 of 20 delayed CONNECTs were accepted. Now none is.

**Cause.** Their generation was the time after the step minus the socket's age, which exceeds every generation from before the step.

**Fix.** A broker compares each reading of cluster time with the previous one and its monotonic clock. A delayed connection from before it saw a forward step got the lowest generation of its epoch, and since [K730](k730-equal-generations-after-forward-step.md) is refused.

**Cost.** Such a connection of a known client is refused even if it is the latest, and the client must reconnect.

**Limit.** A step of under 1 s, or one before a starting broker's first reading, is not detected.

**Test.** `TestConnectionFromBeforeForwardStepReplacesNoLaterOne`.
