# K1574: a client fails over to a standby, and stays there

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After the crash of one source node, 8 to 13 of 20 clients choose the standby. Their writes fail after 30 s, although the source serves.
- **Cause.** `Link.open` in both clients accepts any node that answers `INFO`, `ROAM.NODES` and `TIME`, and a `TRYAGAIN` never ends a link.
- **Fix.** A standby answers `ROAM.NODES` with `TRYAGAIN`, so every client, also a released one, takes another address. The cost is that `connect` with only the addresses of a standby fails until its promotion.
- **Test.** `TestStandbyFollowsAndRefusesClientsUntilItsPromotion`, and the test of a standby in each client.
