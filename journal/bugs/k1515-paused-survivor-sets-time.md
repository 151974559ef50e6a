# K1515, K1750: one paused node set cluster time back after a restart of the others

State: fixed

- **Found by** models, as testers of 581ae35d: K1515 with an ephemeral node, and K1750 with one of five stable nodes.
- **Symptom.** The clocks of one node stopped during an outage of 20 s. Cluster time was then 20 s behind on all nodes, keys outlasted their expiry, and writes with request ids got `TRYAGAIN`.
- **Cause.** A new leader continued from any estimate, however few members had one, and never compared it with the coordinators' clocks.
- **Fix.** After a restart of most coordinators, it checks the survivors (T4). A later estimate or the boot clocks correct the time. If only synchronized wall clocks contradict it, the cluster waits, and says why.
- **Rejected.** The highest estimate would let one node expire records early, and so would following synchronized clocks that have a wrong source. Neither can be undone.
- **Cost.** Such a leader gives no time until most coordinators have rejoined. The wait needs an operator.
- **Limit.** If all survivors were paused, and the other hosts have rebooted without a time daemon, nothing can refute the estimate, and deadlines pass late.
- **Tests.** `TestBootClocksRefuteEstimateOfPausedSurvivor`, `TestWallClocksSelectSurvivorThatWasNotPaused`, `TestSynchronizedClocksAwaitPausedSurvivor` and `TestSurvivorOutweighsWallClocksThatHaveJumped`.
