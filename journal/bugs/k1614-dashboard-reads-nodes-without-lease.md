# K1614: one node without a lease turns the dashboard red

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Beside one scraped node that has not joined, "Healthy" and "Tolerated failures" are 0 in a healthy cluster.
- **Cause.** Those panels take the minimum over all nodes, and a node without a map exports 0. Three others take the maximum, and so show the outdated map of a node that is cut off.
- **Fix.** Those five panels read only nodes with a lease, as the alerts do. "Healthy" is 0 if no node has one, and the others then have no data.
- **Test.** `TestDashboardIgnoresNodeWithoutLease`.
