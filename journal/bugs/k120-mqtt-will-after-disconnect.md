# K120: examples/mqtt published wills after a DISCONNECT, and delayed due ones

State: fixed

**Found by** a model, as a tester, for about half of the clients that left during traffic.

**Cause.** A failed write ended the connection before the DISCONNECT in the receive buffer was read, and counted as a fault of the broker.

**Fix.** Writes never fail, so only the read side ends a connection. When the broker itself disconnects a client, it closes the write side and reads for up to a second, without running requests.

**Cost.** A socket that the broker closes lasts up to a second longer.

**Tests.** `TestDisconnectBehindFailedWriteCausesNoWill`, `TestWillIsImmediateIfWriteFailsFirst`.
