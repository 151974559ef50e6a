# K730: after a forward `step-time`, the older of two delayed connections of a new MQTT client replaced the newer one

State: fixed

**Found** by a model, by review of the fix of K642. With both connections waiting in a paused broker across a step of an hour, the older one won for 20 of 20 clients, and for none without the step. No release has that fix.

**Cause.** Both got the lowest generation of their epoch. That refuses neither if the client has no record yet, and an equal generation may acquire.

**Fix.** The broker refuses every delayed connection from before it saw a forward step.

**Rejected.** A generation in the time before the step. The connection may have begun after the step, and an older one at another broker would then outrank it.

**Cost.** A new client must reconnect too, as a known one already had to. All 20 did so at once.

**Test.** `TestConnectionFromBeforeForwardStepReplacesNoLaterOne`.
