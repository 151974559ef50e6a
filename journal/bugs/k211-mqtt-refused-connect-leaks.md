# K211: examples/mqtt kept 70 KB for each refused CONNECT

State: fixed

**Found by** a model, as a tester, with an MQTT 5 client that retried.

**Cause.** mochi-mqtt registers a client before it writes the CONNACK, and does not remove it if that write fails. The hook refused by stopping the client, so it always failed.

**Fix.** The broker never stops a client from outside, and writes never fail (K120). Every connection therefore ends through mochi-mqtt's read loop, which removes the client.

**Cost.** None.

**Tests.** `TestRefusedConnectsLeaveNoClients`.
