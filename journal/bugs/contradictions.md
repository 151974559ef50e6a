# Contradictions in the manual of 54dce99

A model that listed the manual's promises found 22 pairs of statements that disagreed. The stronger one won wherever the code keeps it.

| Id | Subject | Outcome |
|---|---|---|
| CT-1 | Stale reads | The stronger promise holds: reads are confirmed by default (K4) |
| CT-2 | Records that stay blocked in a stable cluster | Only if several nodes never return. The disks that remain may be old, so an operator must decide (K22, K23, K235). P5 stays, and links to those bugs |
| CT-3 | Unknown outcomes | No protocol can tell a lost request from a lost reply. A handle's write of unknown outcome never applies after the next acquire, so P2 holds. A repeat with its request id gives the outcome |
| CT-4 | Homes that change, forwarding, no local write | The design differs from the original on purpose: a write that must survive its owner cannot be local. [Architecture](../design/architecture.md) has the reasons |
| CT-5 | Two disks for every write | True by default. The README and the package comment now say "by default" |
| CT-6 | What blocks all records after a power cut | The README lacked the zone and the small clusters |
| CT-7 | Several failures lose no write | With `disk` durability, which the sentence now names. It links to K5, which is open |
| CT-8 | Under a second, or 3 to 14 s | The usual and the worst time. The short statements hold for a single fault, and link to the table and to K24 |
| CT-9 | Leases grow above 125 or 192 members | 192, by the code. 125 is the step of the tests of links |
| CT-10 | Pauses of 250 or 280 ms | Both hold: the test uses 250 ms, and the lease covers 280 ms |
| CT-11 | Isolation after 3 s, or 3 s for every 125 members | The stronger promise holds, by the sample of homes. The Go comment was outdated |
| CT-12 | Expulsions in an overload | K34 |
| CT-13 | What ends a handle | The package comment lacked the grace period, and the list lacked client leases and `AUTORELEASE` |
| CT-14 | Contention and acquires | A ninth provisional acquire waits like any other, and can reach its deadline. The comment now says that |
| CT-15 | Events at least once | Bounded memory needs the hour and the 16 events, which the Go guide now names |
| CT-16 | `Release` with an ended context | Intended, for a deferred call. The package comment now names it |
| CT-17 | Accepting work in a drain | Keep accepting until `Drain` returns |
| CT-18 | `ca.key` | It stays off the servers |
| CT-19 | Who reads private keys | roamkv creates them for their owner alone. The deployment steps add the service's group, so that the service cannot replace them |
| CT-20 | Two copies after SIGTERM | Until the node returns or another has copied them |
| CT-21 | Timed ids after `step-time` | The stronger promise holds (K1) |
| CT-22 | Wrong clocks at a full restart | A deadline passes late, not early, if one coordinator's clock is right (K3). K256, K494 and K610 are the rest |

## Statements that fixes narrowed

A model compared the manual with that of 54dce99. Where an open bug had become a condition, the promise was restored with a link to the bug: P5 (K22, K23, K235), deadlines (K494, and the new K610),
one node that stays down (K235), several failures (K5), and recovery in under a second (K24). These conditions stay, because each is the cost of fixing lost data or a wrong answer:

| Condition | Fix |
|---|---|
| Without most coordinators, service needs most members | K44 |
| A write waits while a partition's live voters are in one zone | K42 |
| A blocked log needs two current disks | K45 |
| A record refuses new request ids after about 100,000 in an outage | K48 |
| A read or a trim without a token needs a cursor | K12 |
| After a step back, timed ids can be refused | K1 |
| A command of go-redis times out after at most 3.6 s | K57, K365 |
