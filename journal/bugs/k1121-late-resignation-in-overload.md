# K1121: in an overload, a node with one link can leave after over 14 s

State: open

**Found** by a model, in simulator seed 1121888. The cluster was overloaded, and a node lost all links but one. It was expelled after 14.4 s, against a stated 14 s. No check of safety failed.

**Cause.** Since the fix of [K34](k34-working-nodes-expelled.md#resignations-behind-a-queue), a relayed link counts as broken only after 10 s in an overload (M8). That time starts with the relay.
The relays took 2.2 s to find, the check that runs once a second added 0.9 s, and the resignation 1.4 s. Other runs of this pair of faults took up to 13.3 s.

**Not tried.** The 10 s could start with the search that precedes the relay.

**Test.** `TestNodeWithOneLinkLeavesInTimeInOverload`. It replays the seed, so a change of the protocol can make it pass without a fix.
