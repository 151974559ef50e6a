# K394: a node that missed `step-time` answered with the old time

State: fixed

**Found** by a model, as a tester. A node was frozen and expelled during the step, and then answered `TIME` and `ClusterTime` from its old estimate. The MQTT example makes generations from that time.

**Cause.** Only members discard their estimates (T8), and the answer needed no membership.

**Fix.** The answer needs contact (M20), and a step waits until each expelled node has lost it.

At first `ClusterTime` failed at once on an isolated node, so the MQTT example closed new connections in a short fault of the whole cluster, which `TestFleetBehindHAProxyOutlastsRollAndFaults` caught. It now waits for its timeout.

**Cost.** A node that is cut off for 5 s fails these calls retryably. A step starts up to 5 s later after an expulsion or an election.

**Tests.** `TestStepAwaitsEndOfContactOfFrozenNode`, `TestNodeWithoutContactDoesNotAnswerTime`.
