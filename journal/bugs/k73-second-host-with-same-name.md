# K73: a second host with a member's host name got that member expelled again and again

State: fixed

**Found by** a model, as a tester. A cloned host resolved the advertised name to itself, and so passed its own check of the address. The running member was expelled about 15 times in 30 s.

**Cause.** A node believed the address in a hello, and the newest connection took over the link. The clone's first dial diverted the member's grants.

**Fix.** While another process is connected under that address on any lane, the acceptor dials the address, and accepts the newcomer only if it answers there, or nothing does. A successful dial also closes the connections of any other process with that address.
The refused node stops with "advertise address belongs to another node". The simpler rule, that the first connection stays, would keep a rebooted host out until its old connections time out.

**Cost.** One more handshake when a peer's old connections are still open, or up to 1.5 s if its name still leads to a host that is gone.

**Tests.** `TestSecondProcessDoesNotTakeOverAddress` and `TestProcessAtAddressDisplacesAnother`.
