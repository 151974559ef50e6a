# K1823: client leases expired while most coordinators were down

State: fixed

- **Found by** a model, together with [K1820](k1820-clients-leave-serving-nodes.md), with a lease duration of 6 s, a grace period of 3 s, and four of six coordinators restarted after 21 s.
- **Symptom.** In two runs, 32 and 26 of 100 connected sessions were lost, and got wills. With the nodes of v0.5.0, none was.
- **Cause.** The clients left their isolated node, and found no other, so their leases expired. The grace periods started again at the first grant (N6),
  but the dead incarnations stayed members for 12 s more, and a third of the keys could not be acquired meanwhile.
- **Wrong guess.** That the outage was too short for N6. That rule counts default lease durations, so it applied.
- **Fix** (N9). The clients now renew their leases (K1820), and lost none of 300 sessions in three runs. For other front ends, a client lease does not age while its node lacks only most coordinators.
  That adds the rest of the lease to their time, which is not always enough: the earlier clients still lost 16 of 100 with these settings. That rest is part of [K1821](k1821-no-new-lease-without-coordinators.md).
- **Cost.** The will of a client that crashes in such an outage comes up to one client lease later.
- **Test.** `TestLeaseOutlastsSilenceOfMostCoordinators`.
