# K1529: a cut-off zone with most members never reported its isolation

State: fixed

- **Found by** a model, with zones of 5, 2 and 2 nodes as processes.
- **Symptom.** The small zones expelled the large one, and published the wills of its 20 connected devices. Its nodes kept answering that nothing was new, so no client failed over.
- **Cause.** A node without a lease counted as in contact while most members answered. But a quorum of coordinators can expel it, and that can be on the other side.
- **Fix** (N9). A node is also isolated while the silent Raft voters are a quorum. Notices, events, departures, the list of nodes and new client leases then fail, so clients move only to the other side.
  Acquires, `/readyz` and a planned stop still follow most members, so that records go on without a leader. The probe fails such a node only if it is not ready either.
- **Cost.** No node can tell dead coordinators from cut-off ones. While most are down, every node therefore reports its isolation, which caused [K1820](k1820-clients-leave-serving-nodes.md), [K1821](k1821-no-new-lease-without-coordinators.md) and [K1823](k1823-lease-expires-without-coordinators.md). No token ends meanwhile (N6).
  Above 125 members, the report waits for the first full round of queries.
- **Tests.** `TestMostMembersWithoutMostCoordinatorsAreIsolated`. `TestLateRepliesOfMostMembersEndIsolation` asserted the old rule in exactly this split, and now asserts the same of `lacksMembers`.
  `TestNodeThatReachesMostMembersWithoutLeaderIsNotIsolated` stopped three of five coordinators, and now stops three of six. A refused connection is no proof of a stop (K292), so it cannot exempt the former case.
  In the first reproduction, the notices fail after 3.3 s, and no will is published.
