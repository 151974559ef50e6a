# K302. The format rises while an old node is down, if it went down before the others were upgraded

State: fixed

**Found by** a model that tried to break the fix of K224. The old node was refused on its return, so only an upgrade brought it back. No data was lost.

**Cause.** A coordinator knows only the departures that its process has seen. A roll restarts every coordinator, and the map stores no absent nodes.

**Fix.** Each node inherits the status's history from an older member, and passes its absent nodes to the format's timer (M12). At first that covered only failed nodes, because 54dce99 did not tell an orderly stop from a decommissioning.
596ef66 lists the nodes that were removed or drained permanently, so every other departure now counts too.

**Cost.** The history has no versions, so the format also awaits an upgraded node that left before the leader's last start: until it returns or is removed, or for a day.

**Limits.** The history needs HTTP ports, keeps 64 departures, and does not outlast a restart of all nodes. [K561](k561-format-rises-without-http-port.md) covers what remains.

**Tests.** `TestFormatAwaitsNodeThatLeftBeforeRoll` and `TestFormatAwaitsNodeThatCrashedBeforeRoll` roll real processes. `TestFormatAwaitsReportedAbsence` tests the timer.
