# K6: an acknowledged event is delivered again

State: open

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** events that occurred just after a node's last subscriber had left came 15 s late on another node. 40 s after their acknowledgement, a new subscriber of the first node got all 200 again.
- **Cause:** `removeWaiter` counts a subscriber for another second, and `takeEvents` drops old events only after it has taken them.
- **Tried:** no fix has been built. One would drop old events first, and hand queued ones back when the last subscriber has gone.
- **Test:** `TestAcknowledgedEventIsNotDeliveredLater`, an expected failure.
