# K34: working nodes are expelled

State: fixed

All reproduced cases are fixed, including [expulsions for silence](k502-narrow-zone-is-expelled.md) behind a narrow link. Earlier runs also expelled nodes in a new cluster and in a CPU overload. Those were never traced and do not repeat, so the gaps below may or may not explain them.

- **Found by:** the simulator, which a model ran.

## Resignations behind a narrow link

- **Found by:** a model, in the runs for K502: six processes, one zone behind 1 Mbit/s with a queue of 10 packets, and values of 4 KB.
- **Symptom:** in one of three runs of 40 s, both nodes of that zone resigned (M8), after 37 and 41 s. No write of the other zones failed.
- **Cause:** retransmission timeouts stall most of a node's data connections for over 1.5 s, so they count as broken.
- **Failed:** a longer timeout for the links of a member that is demoted as slow. With 10 s or 5 s, nine runs expelled nobody. But broken links cause that demotion too.
  With 10 s, a node that had lost most links stayed for 15 to 19 s, beyond the stated 14 s, and with either, one that rejoined without links resigned too late for the simulator's check of M8. With 5 s for relayed links only, one of three runs still had a resignation.
- **Fix:** the longer timeout applies only if all of the member's links have worked at some time during its demotion. A demotion that broken links cause never meets that.
- **Tests:** `TestSlowMemberDoesNotResignWhileRetransmissionsStallItsLinks`, `TestDemotionThatBrokenLinksCauseDelaysNoResignation`.

## Resignations behind a queue

- **Symptom:** dense runs on separate machines expelled running nodes as `unreachable`. On one machine, a node with a quarter of a CPU said that it was in a minority 0.7 s after the overload signal had ended, and one with a twentieth did so for 11 s.
- **Causes:** a silence that had begun in an overload was judged by the short timeout as soon as the signal ended. A relay that bypassed a queue counted as a broken link after 1.5 s even in an overload. And a peer counted as unreachable while its replies to earlier markers kept arriving.
- **Fix:** each of the three now counts as a queue (M8).
- **Tests:** `stale_evidence_test.go` in package health, and `TestOverloadOfAllNodesExpelsNobody`.

## A resignation after the repair

- **Symptom:** a node whose links to the coordinators were cut for 2.5 s was expelled 0.9 s after their repair.
- **Cause:** a relayed link counted as broken until five direct replies had ended the relay, and the first test could be 0.7 s away. The leader then waited for the lease, and could not take its decision back.
- **Fix:** one direct reply suffices, a resigning member tests without a back-off, and it can withdraw while its lease runs out.
- **Tests:** `TestRepairEndsResignationWithinOneLease`, `TestResignationIsWithdrawnOnlyWhileLeaseRunsOut`.

## All data links break

- **Symptom:** a minority was expelled in 4 of 24 scripts during the fault, and in 3 more just after its repair.
- **Cause:** members that had tested all their links seemed worse off than the others (M8), and only those that had already resigned were counted. After a repair, the member whose back-off ended last seemed to be the only one with broken links.
- **Fix:** a resignation makes every member test all of its links, and waits for that. The count includes each member that lacks most links. A direct test from an unreachable peer is answered with another.
- **Cost:** while a member resigns, each pair of members exchanges a ping every 0.75 s. The request for those tests needs format 5.
- **Tests:** `TestFailureOfAllDataLinksExpelsNobody`, `TestResignationWaitsForTestsOfAllLinks`, `TestBothEndsNoticeRepairTogether`. The experiment "loss of all data links" again allows no expulsion, and now also none after the repair.

## A member loses its links to all coordinators

- **Symptom:** it was expelled for 0.1 s (seed 301309107 at 855f5bc). Scripts showed that at a round trip of 30 ms too, which the manual covers.
- **Cause:** a relay takes two round trips, and the next renewal and the leader's own switch followed those (M15). All tested relays could also be coordinators, and an announcement from the leader ended the search.
- **Fix:** the member renews through a relay as soon as that has completed one round trip, and the grant returns through it. One tested relay is no coordinator, and an announcement is no answer. A renewal at the switch alone would not bring the grant back.
- **Limit:** the search must still fit into a lease. 900 scripts at round trips of 30 and 36 ms expelled nobody, but one did at 40 ms, and 9 of 54 at 60 ms. The manual states 30 ms.
- **Tests:** `TestMemberWithoutLinksToCoordinatorsStays`, `TestAnnouncementsDoNotHideBrokenLinksToCoordinators`.

## A late member

- **Symptom:** in runs of `workloads/slow-voter-6.json` with an early crash, the slow node was expelled as silent, before its demotion or seconds after it. A script shows the second in an overload too.
- **Cause:** its watcher sent frequent heartbeats only while no grant arrived, but old grants kept arriving while the renewals waited (M14). And before a demotion or an overload, no heartbeat counted.
- **Fix:** a grant is also overdue if it answers an old renewal. A heartbeat says whether the node receives frames from another zone, and then excuses it for 1.5 s, in which a queue shows. A zone that is cut off receives none.
- **Cost:** a node whose watcher reaches the leader while its own connections do not is expelled up to 1.5 s later. That excuse needs format 5.
- **Tests:** `TestLateMemberWhoseGrantsAreQueuedStays`, `TestSlowMemberStaysUntilItsDemotion`.

## A new cluster, and a CPU overload

- **Symptom:** see [the earlier runs](../design/health.md#expulsions-in-a-new-cluster). After those changes, one run of 96 nodes still had a false expulsion.
- **Tried:** three runs of 30 processes on two cores, with a burst of 16 times their load, expelled nobody. `TestHandshakesOfNewClusterExpelNobody` and `TestSuddenCPUOverloadExpelsNobody` script both cases, and pass without any change.
- **Limit:** if the kernel runs neither a node nor its watcher for a lease, the leader cannot tell it from a lost machine. Only a longer lease helps there.
