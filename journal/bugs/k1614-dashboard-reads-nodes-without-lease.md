# K1614: one node without a lease turns the dashboard red

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Beside one scraped node that has not joined, "Healthy" and "Tolerated failures" are 0 in a healthy cluster.
- **Cause.** Those panels take the minimum over all nodes, and a node without a map exports 0. Three others take the maximum, and so show the outdated map of a node that is cut off.
- **Proposed fix,** untried. Filter by `roamkv_lease_valid`, as the alerts do.
- **Test.** None. It has not been written.
