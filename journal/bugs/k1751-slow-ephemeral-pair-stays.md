# K1751: two ephemeral nodes on one slow host are neither demoted nor expelled

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Beside three stable nodes, two ephemeral ones without a zone had a round trip of 2.4 s to all others for 24 s. Neither was demoted or expelled, in two of two runs. A single slow one was expelled. Of three slow ones among 15 nodes, some took 26 s, and some stayed.
- **Cause.** `selectDistantPeers` relies on zones to keep a member's observers away from its fault. The two nodes observe each other, and `sortedDelays.exceed` lets one prompt observation veto the others.
- **Proposed fix,** untried. Let stable members of two zones observe an ephemeral one as soon as any observer finds it slow, and let them decide. Dropping the veto instead would let two slow observers expel a healthy node.
- **Test.** `TestEphemeralOwnersOnOneSlowHostAreExpelled` is the expected failure.
