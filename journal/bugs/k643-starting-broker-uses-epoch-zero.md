# K643: after a backward `step-time`, a starting MQTT broker refused known clients

State: fixed

**Found** by a model, as a tester of the fix of K571. In six restarts, it accepted 0 to 20 of 20 CONNECTs that arrived during its start. Now it accepts all (3 restarts).

**Cause.** It took its first read of the epoch for a step from epoch 0, which every connection in the listener's queue preceded.

**Fix.** The first epoch also applies to the connections that have waited for it, and the broker reads it before it accepts them.

**Cost.** If the record `epoch` is unavailable, accepting starts one timeout later.

**Limit.** If the step falls between a connection's handshake and that first read, it can replace a later connection from before the step.

**Test.** `TestConnectionThatWaitedForStartOfBrokerHasStoredEpoch`.
