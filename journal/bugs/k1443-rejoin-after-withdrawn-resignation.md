# K1443: a node whose only link leads to a slow node rejoins once too often

State: open

- **Found by** the simulator, in seed 4100204537 at d26ff3af. No check of safety failed.
- **Symptom.** One node had round trips of 0.3 s, and another lost all links but one. The second was expelled three times, where the check of M8 allows two. It stayed out from 10.1 s after the fault, within the stated 14 s.
- **Cause.** Inferred from the trace. The node had resigned because its peers were unreachable. It then found relays to them, and a relayed link counts as broken only after 1.5 s. So it withdrew its resignation, 10 ms before its expulsion.
  It had thus left without being in a minority, and rejoined without testing its links.
- **Proposed fix.** Count a link's time as unreachable towards its time as relayed. That was not tried, because it also affects the resignations in an overload ([K34](k34-working-nodes-expelled.md)).
- **Test.** `TestNodeWhoseOnlyLinkIsSlowRejoinsAtMostOnce` runs that seed, which no longer reaches the bug. 18 scripts of its two faults, with other sizes and delays, did not either.
