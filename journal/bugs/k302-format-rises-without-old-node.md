# K302. The format rises while an old node is down, if it went down before the others were upgraded

State: open

**Found by** a model that tried to break the fix of K224. The old node was refused on its return, so only an upgrade brings it back. No data is lost.

**Cause.** A coordinator knows only the departures that its process has seen. A roll restarts every coordinator, and the former formats store no absent nodes.

**Fix for a node that has failed.** Each node inherits the status's list of absent nodes from an older member, and now passes it to the format's timer (M12).

**Cost.** The list has no versions, so the format also awaits an upgraded node that failed before the leader's last start: until it returns or is removed, or for a day.

**What remains.** The earlier releases list no node that left in an orderly way as absent, and their departures do not tell a stop from a decommissioning.
Waiting for all of those would keep the fixes of format 5 off for a day after each scale-in, which is worse than a refusal with a clear message. [K561](k561-format-rises-without-http-port.md) has an attempt with those departures. A restart of all nodes also loses the list.

**Tests.** `TestFormatAwaitsReportedAbsence`, `TestFormatAwaitsNodeThatCrashedBeforeRoll`. `TestFormatAwaitsNodeThatLeftBeforeRoll` is expected to fail.
