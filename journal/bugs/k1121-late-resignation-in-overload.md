# K1121: in an overload, a node with one link can leave after over 14 s

State: fixed

**Found** by a model, in simulator seed 1121888. The cluster was overloaded, and a node lost all links but one. It was expelled after 14.4 s, against a stated 14 s. No check of safety failed.

**Cause.** Since the fix of [K34](k34-working-nodes-expelled.md#resignations-behind-a-queue), a relayed link counts as broken only after 10 s in an overload (M8). That time started with the relay, which takes up to 4.7 s to find there.

| With the overload first | Runs over 14 s | Longest |
|---|---|---|
| Before | 33 of 160 | 15.6 s |
| The 10 s include the search's finished rounds | 10 of 160 | 15.6 s |
| 8 s for a relayed link, only while the overload lasts | 3 of 240 | 14.3 s |
| **8 s for a relayed link wherever a queue may explain it** | 0 of 240 | 13.7 s |

The search's own time helps little, because the checks that precede it run only once a second, and a search that the peer proposes has no finished round.

**Test.** `TestNodeWithOneLinkLeavesInTimeInOverload`.
