# K886: with uneven zones, a zone and a node could take all holders of a log

State: fixed

**Found** by a model, in a review of the promise that a write survives the loss of a zone and a node. With zones of 20, 2 and 2 members, some logs had two holders in the large zone, although the status was healthy.

**Cause.** The planner only preferred a third zone, so that the nodes of a small one would not hold every log. That was sound while the promise covered one failure.

**Fix.** A holder is of a further zone whenever one has a candidate, as a voter is.

**Cost.** In that layout, a node of a small zone holds 12 logs in place of up to 8. Its speed was not measured.

**Test.** `TestHoldersSpanZones`.
