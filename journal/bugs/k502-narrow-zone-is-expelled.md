# K502: a zone behind a full, narrow link was expelled as silent

State: fixed

Such a node could still resign, which was fixed as part of [K34](k34-working-nodes-expelled.md#resignations-behind-a-narrow-link).

- **Found by:** a model, as a tester of the fixes of [K34](k34-working-nodes-expelled.md), with six processes. 54dce99 has it too.
- **Symptom:** one zone's link had 1 Mbit/s and a drop-tail queue. Its nodes were demoted and then expelled as silent, up to five times in 36 s, in 11 of 20 runs on a busy machine.
- **Cause:** dropped packets stall each TCP connection separately. In 13 of 14 traced expulsions, a renewal had reached the leader in the last 80 ms, but had not counted, because the grants were stalled (M16).
  The watcher's heartbeats were missing too: its connection was stalled, or, as it seems after a rejoin, not open yet. Stalled data links also made members resign (M8), whose heartbeats then do not count.
- **Wrong guess:** that the demotion had come during an excuse. The detector had accepted the demotion in all 14.
- **Fix:** a renewal says whether the member receives frames from another zone, and then excuses like such a heartbeat. For a member that is demoted as slow, either lasts 1.5 s, which covers a stall of all of its connections.
  A node that is cut off receives no such frames, and a dead one sends nothing.
- **Measured:** with values of 4 KB and a queue of 10 packets, two runs of 32 s had five and three expulsions for silence before the fix. Afterwards 15 runs of 32 to 60 s had none, 12 of them with the longer link timeouts that K34 describes.
- **Rejected:** the same 1.5 s after every complete renewal of a slow member. It would delay each of their expulsions, for a stall that caused one of the 14, just after a rejoin.
- **Cost:** a slow member that is lost while its grants are late is expelled after 1.9 s instead of 0.4 s, which is within the stated bound.
  Without a watcher, a node that hears other members but not the leader now also stays up to 1.5 s longer. The field needs format 5.
- **Limit:** a member is still expelled if none of its frames reaches the leader for a lease after a complete renewal, or if no grant reaches it for 10 s.
- **Tests:** `TestSlowMemberStaysWhileRetransmissionsStallItsLink`, `TestSlowMemberWithoutWatcherStaysWhileItsGrantsStall`.
