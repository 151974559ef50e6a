# K35: a link with heavy packet loss got no relay

State: fixed

- **Found by:** models that reviewed the project, in its journal or manual. A model then reproduced it with six processes, and nftables in a network namespace.
- **Symptom:** requests of the link's ends kept stalling for as long as the loss lasted, at 50% for longer than the stated 3 s. Nobody was expelled.
- **Cause:** TCP delivers in the end, and a link that answers late counted as a queue, which a relay must not hide (B5).
- **Fix:** the transport reads the kernel's count of retransmissions. If a tenth of the packets needed one, a late reply starts a search, and no direct reply ends the relayed path.
  The relay must answer promptly and lose no packets itself. Timing alone cannot tell a loss from a queue, since both are gone once the link is idle.

| Loss, for 20 s | Requests over 0.5 s, from 3 s on | Slowest |
|---|---|---|
| 15% on one link | 6 of 1,462, now 4 of 3,066 | 0.68 s, now 0.66 s |
| 30% on one link | 42 of 895, now 0 of 3,569 | 2.4 s, now 0.12 s |
| 50% on one link | 21 of 2,359, now 0 of 3,098 | 3.9 s, now 0.10 s |
| 30% between two zones | 63 of 559, now 3 of 2,948 | 2.5 s, now 0.62 s |

Those are single runs on a busy machine, before a late reply alone started a search. With that, 30% on one link gave 0 of 1,607.

- **Limit:** no relay helps a node whose links all lose packets. At 30% it was expelled once or twice in 15 s, as before.
- **Cost:** a repaired link stays relayed for up to 10 s longer.
- **Tests:** `TestLinkWithHeavyLossIsRelayed`, `TestNodeWhoseLinksLosePacketsDoesNotResign`, `TestKernelShowsPacketLoss`.
