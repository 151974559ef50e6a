# K302. The format rises while an old node is down, if it went down before the others were upgraded

State: open

**Found by** a model that tried to break the fix of K224. The old node was refused on its return, so only an upgrade brings it back. No data is lost.

**Cause.** A coordinator knows only the departures that its process has seen. A roll restarts every coordinator, and the former formats store no absent nodes.

**Fix.** None was tried. The status's list of absent nodes outlasts a roll, so the leader could take them from there.

**Cost.** None.

**Test.** `TestFormatAwaitsNodeThatWentDownBeforeRoll`, an expected failure.
