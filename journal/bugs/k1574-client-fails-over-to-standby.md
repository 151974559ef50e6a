# K1574: a client fails over to a standby, and stays there

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After the crash of one source node, 8 to 13 of 20 clients choose the standby. Their writes fail after 30 s, although the source serves.
- **Cause.** `Link.open` in both clients accepts any node that answers `INFO`, `ROAM.NODES` and `TIME`, and a `TRYAGAIN` never ends a link.
- **Proposed fix,** untried. Refuse a link to a cluster that serves no client.
- **Test.** `test_client_avoids_standby` is the expected failure of the Python client. The Node.js client has none.
