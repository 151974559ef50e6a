# K500: a link with packet loss stayed on a dead relay

State: fixed

- **Found by:** a model, as a tester of the fix of K35, which caused it. No release has it.
- **Symptom:** with three nodes and 15% loss on one link, a crash of the relay stopped all writes until 10 s after the loss had ended.
- **Cause:** the router kept any relay that lost no packets, and a dead one loses none. Nothing checked that it answered or was a member.
- **Fix:** a relay that is preferred to a lossy link is tested four times in a lease. Once a reply is overdue, the direct link is tested as often, and its first reply ends the relayed path.
  A relay that is expelled, draining or demoted is neither selected nor kept because of loss. A silence would not do as the signal, since the peer's direct frames end it.
- **Result:** in the tester's scenario, both survivors left the relay about 0.2 s after its crash, and no write failed.
- **Cost:** ten more pings a second at the default lease, for each lane that is relayed because of loss. A relay that is late once is left, and must be found again.
- **Test:** `TestLossyLinkLeavesRelayThatFails`.
