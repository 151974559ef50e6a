# K95: a node in its drain delay was invisible to the guards

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** a second after SIGTERM to one node of three, `safe-to-stop` approved a second, and the cluster went down. Several drains without `--force` were accepted in the same way.
- **Cause:** `Node.Drain` waits out the delay before the map marks the member, and the guards read only the map. They also counted a marked member as remaining.
- **Fix:** both guards ask every member, and correct the map by the answers. `safe-to-stop` counts a leaving node as gone, and `drain` as no successor. A drain announces its request before it asks, so of two concurrent ones at least one sees the other. The state is `degraded` while a member drains. Marking the map earlier would have moved the node's roles before the load balancer had reacted.
- **Cost:** `drain` takes a round of reports longer, and two simultaneous drains can both be refused. `/v1/status` asks nobody, so another node's drain delay shows only in `/v1/overview` and `roamkv status`.
- **Test:** `TestNodeInDrainDelayCountsAsLeaving`, `TestStopIsUnsafeBesideNodeInDrainDelay`, `TestConcurrentDrainsKeepThreeNodes`.
