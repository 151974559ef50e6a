# K6: an acknowledged event is delivered again

State: fixed

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** events that occurred just after a node's last subscriber had left came 15 s late on another node. 40 s after their acknowledgement, a new subscriber of the first node got all 200 again.
- **Cause:** `removeWaiter` counts a subscriber for another second, and `takeEvents` drops old events only after it has taken them.
- **Fix:** old events are dropped before any is taken, and a node routes its queued events again once its subscribers have left (N4).
- **Rejected:** only dropping them. A subscriber that polls rarely and briefly got its events from that queue, so the first call after a hand-back waits at least 250 ms.
- **Cost:** those 250 ms. An event can still wait 1 s for a subscriber that has left.
- **Test:** `TestQueueSkipsAcknowledgedAndOldEvents`, `TestQueueHandsBackEventsOnceItsSubscribersHaveLeft`, `TestUnclaimedEventIsRoutedAgainAtOnce`, `TestAcknowledgedEventIsNotDeliveredLater`.
