# New simulator seeds and all mutations, for the fifth release

The target was 100,000 new seeds on the final protocol code. 100,253 ran on it: 62,008 at 23de76d3, and the rest with the corrected checks at 872c918e. A seed takes about 0.27 s of CPU.
No seed showed two owners, a lost write or a stale read. One showed the wrong loss event of [K1440](../bugs/k1440-two-failed-acquires-in-roll.md).

| Commit | First seeds | Seeds | Failed |
|---|---|---|---|
| 13c1487e with the fix of K1441 and new checks | 4100000000, 4100010000 | 8,320 | 7 |
| 8a3778a2 | 4100020000 | 20,486 | 2 |
| d26ff3af | 4100200000 | 49,107 | 5 |
| 23de76d3 | 4101000000, 4101050000, 4101200000 | 62,008 | 8 |
| 872c918e | 4102000000, 4102100000 | 38,245 | 1 |

## Failures of the product

| Seeds | Cause |
|---|---|
| 4100000390 | [K1442](../bugs/k1442-busy-planner-starves-term-renewal.md), fixed |
| 4101010534 | K1440, open |
| 4100204537 | [K1443](../bugs/k1443-rejoin-after-withdrawn-resignation.md), open |
| 4100220922 | [K1444](../bugs/k1444-set-of-unmarked-disks.md), open. By its maps, so is 4101209084, in which the one earlier voter of the set had an old disk |
| 4100227262 | [K1445](../bugs/k1445-only-measured-member-is-slow.md), open |
| 4100208156, 4101071905, 4102002470 | [Open leads](../bugs/open-leads.md#seen-once) |

## Failures of the simulator

All of these changes but the last make a check accept more, or a schedule inject less.

| Seeds | Cause | Change |
|---|---|---|
| 4100001954, 4100002084, 4100004184, 4100006064 | The new check of H19 expected a report to a process that had resumed and released in one step | It needs an idle record whose token is still attached |
| 4100001126 | Voters with room for four writes and syncs of up to 150 ms dropped the final phase's writes | With those settings, such a retry is no failure. The phase's timeout still applies |
| 4100027288 | The final phase counted no bytes for waiting keys (B15) | It counts 256 for each request |
| 4100003906, 4101059282, 4101069750, 4101071280 | Two disks were emptied while a third member's had no mark yet, which makes three (R8) | That fault waits until every stable member's disk is marked |
| 4100033699 | One missing signal made the demotion as `slow` precede that as `late`, whose delays were 100 and 50 ms | Three experiments use 250 and 50 ms, near production's ratio |
| 4100233794 | A discard and a proof in one commit rightly dropped an expiry request (H25) | The check accepts that, as it did in two commits |
| 4101057640 | The check of L13 used a map that the data layers had not installed | It uses the installed one |
| 4101013675 | An expiry was in flight beside an experiment's lone write | The experiment first waits for an idle owner |

## New checks

Each defect was built with the checker before and after its change.

| Defect | Seeds | Caught before | After |
|---|---|---|---|
| A load that B18 delayed asks every source for the value (R22) | 600 | 0 | 10 |
| It prefers a demoted voter (B10), with a window of one load | 300 | 0 | 2 |
| A loader reports no token to its own process (H19) | 300 | 0 | 8 |
| It reports none for a kept copy after a load of headers (H19) | 600 | 0 | 0 |

So the last case has a check, but no seed has shown it to fail. Such a load is probably almost always a resume, which needs no report.

## Mutations

At 13c1487e with the fix of K1441, two of 1,130 were not caught. A catch-up copy hid the second erasure of "R6 an erasure leaves no mark", so its test now counts the discarded copies.
"M8 the search for a relay does not count" depended on six schedules, and now has a test in `health`. At 23de76d3, all 1,136 were caught.
