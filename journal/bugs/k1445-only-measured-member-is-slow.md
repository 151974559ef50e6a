# K1445: the only member whose round trips are measured is demoted as slow

State: open

- **Found by** the simulator, in seed 4100227262 at d26ff3af. No check of safety failed.
- **Symptom.** All links had round trips of about 25 ms. Before any fault, one member was demoted as `late` and then as `slow`. An overload followed, which prolongs every demotion (D3).
- **Cause.** The renewals reported the round trips of only that member. The usual round trip was then 0, so the fixed limit of 20 ms alone decided (D2).
- **Proposed fix.** Make the observers measure other members before such a demotion. Merely requiring a usual round trip would keep a slow member of a quiet cluster in its sets. Neither was tried.
- **Test.** `TestOnlyMeasuredMemberOfDistantZonesIsNotDemoted` runs that seed.
