# K1821: while most coordinators are down, a session client gets no new link or lease

State: open

- **Found by** a model, together with [K1820](k1820-clients-leave-serving-nodes.md).
- **Symptom.** Most members run, and serve records. A client that starts, loses its node or acquires its first session then waits for most coordinators to return. The clients of v0.5.0 also leave a node that works.
  They can then [lose sessions](k1823-lease-expires-without-coordinators.md) whose grace period, plus the rest of their client lease, is below two lease durations of the cluster.
- **Cause.** Since the fix of [K1529](k1529-large-zone-never-reports-isolation.md), such a node refuses `ROAM.NODES` and `ROAM.LEASE`, since it cannot tell dead coordinators from cut-off ones.
- **Options, by reasoning.** If the node accepted, clients would again choose a side that is being expelled, and lose their sessions, which is worse. A client could take an isolated node as its last resort, but that needs a new option of `ROAM.LEASE`.
- **Workaround.** Upgrade the clients with the nodes. Calls by key, and acquires without `LEASE`, work through any Redis client.
- **Test.** `test_new_client_is_served_without_most_coordinators`.
