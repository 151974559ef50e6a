# K861: the status was healthy while one node's stop would block all writes

State: fixed

- **Found by:** a model that tried a bug report of another project. Of three nodes in three zones, one was replaced in the zone of another. The only warning named the shared zone, and the stop of the third node made all partitions unavailable.
- **Cause:** a cluster of two zones waived the rule about zones, although a write needs both.
- **Fix:** from three members on, the state is `degraded` if the others could form no set without one of them, and a warning names it. That covers the only node of a second zone, and the two that remain beside a drain or a failed disk.
  A cluster that was created with one or two nodes stays `healthy` with its warning.
- **Rejected:** only the warning. An eviction or an alert reads the state, and `roll` cannot restart such a cluster anyway.
- **Tests:** `TestGuardsKeepSecondZone`, `TestAdviceForLostZoneRestoresWrites`.
