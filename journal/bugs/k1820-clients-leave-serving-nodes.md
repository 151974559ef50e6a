# K1820: while most coordinators were down, the session clients left nodes that still served

State: fixed

- **Found by** a model that tested the fix of [K1529](k1529-large-zone-never-reports-isolation.md), with 12 nodes as processes, and four of six coordinators killed or paused for 20 s.
- **Symptom.** Both clients failed all 100 writes and all 100 releases. With the nodes of v0.5.0, all succeeded.
- **Cause.** Every node now reports its isolation then. A client closed its link at the first `TRYAGAIN`, or after 2 s of the wait of `ROAM.NODES`, and no node accepted a new one.
- **Fix.** An isolated or silent node only starts the search for another. Its link closes once another accepts, and before any call is repeated there. Meanwhile the client renews its lease, and its calls go on.
- **Cost.** If no other node accepts, the link to a silent one closes 4 s later. A write on a node that is really cut off can then end with an unknown outcome instead of a refusal.
- **Tests.** `test_session_stays_on_isolated_node_without_alternative`, and its counterpart in Node.js.
