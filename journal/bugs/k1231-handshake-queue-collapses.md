# K1231: a node with a long queue of handshakes finished none

State: fixed

- **Found by** a run of 1,000 nodes on 125 machines, whose load never finished. Reproduced with 60 nodes of which five had slow handshakes.
- **Cause.** Only an acceptor refused a handshake that had waited too long. A node's own dials waited in the same queue, and then did their work although they had timed out. The acceptor also answered dials whose peers it had connected to meanwhile.
  On a saturated processor, each step of a handshake waited for a time slice of every other goroutine.
- **Effect.** Peers took the links for broken, and added control connections and relays.
- **Fix.** See [the cost for each peer](../design/cost-per-peer.md). `TestQueuedDialEndsWhenPeerHasConnected`, `TestHandshakeThatDialerHasLeftDoesNotBegin`, `TestWaitingHandshakesShareTimeSlice`, `TestQueueOfHandshakesGetsTimeForSizeOfCluster`.
