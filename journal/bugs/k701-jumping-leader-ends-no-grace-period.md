# K701: while the leader's wall clock kept jumping, no grace period ended

State: fixed

- **Found by:** a model, as a tester. One of five nodes, the leader, had its clock stepped by 5 s every 100 ms.
- **Symptom:** a token with a grace period of 8 s had no event after 20 s, although a minority of wrong clocks must move no deadline.
- **Cause:** a jump may be a suspend, so each restarts the leader's poll for cluster time (T4). No poll ended, so no grant had a time, which counts as an outage (N6).
- **Fix** (T4): after four jumps without cluster time in between, the leader hands over to a synchronized coordinator. The event now comes after 8.01 s.
- **Limit:** the leader stays if no other coordinator is synchronized, as in a cluster of one node.
- **Cost:** one change of leader.
- **Tests:** `TestLeaderWhoseClockKeepsJumpingHandsOver`, `TestLeaderStaysIfAllClocksKeepJumping`, `TestLeaderStaysAfterSeparateJumps`.
