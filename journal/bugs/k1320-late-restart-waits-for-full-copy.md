# K1320: a node that restarted after its reservation waited for its substitute's full copy

State: fixed

- **Found by** [a roll of 24 dense nodes](../measurements/dense-roll.md).
- **Symptom.** A drained voter rejoined 7.4 s after it had left, 1.4 s after the end of its reservation. Its substitutes went on copying, and the closed sets named its earlier process, so it was not ready.
- **Cause.** Only the rebalancing returned slots, and only to a selected node (R12). The substitutes held the replicas by then, so they were selected in its place.
- **Fix.** A restarted node gets back each partition that its replacement has yet to copy, unless that costs a zone or the list of sets is long (R21). The rule reads only the map, so it holds under a new leader.
- **Rejected.** A longer reservation after a drain would only move the limit, and leave two copies for longer if the node does not return.
- **Cost.** The substitute's unfinished copies are wasted. It keeps the finished ones, until the rebalancing moves them.
- **Test.** `placement.TestNodeThatRestartsAfterItsReservationReplacesUnfinishedCopies`, `simulator.TestNodeThatRestartsAfterItsReservationIsReadyWithoutFullCopy`.
