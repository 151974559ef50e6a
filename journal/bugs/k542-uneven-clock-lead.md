# K542. A restart adopted a known lead of the clocks, if they had jumped by different amounts

State: fixed

**Found by** a model, as a tester: three clocks jumped 7,200 s ahead, and four 7,220 s. After a crash of all nodes, cluster time was 7,200 s ahead and a record had expired early.

A second tester found it too (K560), with clocks that were partly corrected. Both scripts pass now.

**Cause.** The leader committed the lead of the members' median, and a restart subtracted it from the coordinators' median. A result before the committed time was dropped, as if the clocks had been corrected.

**Fix** (T6). While most members are ahead, the lead is that of the coordinators' median. The corrected reading is treated like any other: it is ignored only if it is further behind the committed time than the median is ahead.

**Cost.** [K494](k494-corrected-clocks-start-behind.md) now begins at an outage of half the lead, not of the whole lead.

**Tests.** `TestFullRestartAfterUnevenJumpKeepsTime`, `TestFullRestartIgnoresFormerLeadOfMinority`, `TestFullRestartWithLowerClocksThanCommittedLeadKeepsTime`.
