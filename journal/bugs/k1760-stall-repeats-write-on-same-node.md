# K1760: after a stall of the network or the client, the same node runs a resend

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With go-redis at its defaults, 5.5 s without the node's packets leave 16 of 16 counters too high. A pause of the client leaves up to 15.
- **Cause.** The guard took a reply for received once the kernel had it, and ignored a reset after a prompt reply.
- **Fix.** A reset counts after any reply. On Linux, so do output that is unacknowledged at the close, and two retransmissions. Idle logs stay until memory is short.
- **Cost.** A `getsockopt` at each close, and for connections with an identical write. A reset by a firewall also causes the `UNKNOWN` of [K1597](k1597-guard-of-resends-misjudges.md).
- **Test.** `TestSameNodeRefusesResendOfStalledGoRedis` and `TestPromptReplyThatItsClientNeverReadsIsRemembered`.
