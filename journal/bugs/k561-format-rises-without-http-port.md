# K561. Without HTTP ports, the format rises while a crashed node of the old release is down

State: open

**Found by** a model, as a tester, with five nodes of 54dce99 and of d015576. The old node was refused on its return, so only an upgrade brings it back. No data is lost.

**Cause.** The fix of [K302](k302-format-rises-without-old-node.md) inherits the list of absent nodes from the status, which a node keeps only if it has an HTTP port.

**Tried.** An old node keeps no such list without the port, but 54dce99 answers a query for its departures (N10). So each upgraded node asked the oldest member for those, and passed the failed nodes on to its successors.
On real processes, that fixed the tester's case. But the departures omit a `roamkv remove`. With a node that had crashed and was removed before the roll, the format was still 4 after 80 s, where it now rises.
The status was healthy, and a second `remove` was refused, since no node knew the name. That would keep the fixes of format 5 off for a day after the crash ([K40](k40-fixes-need-raised-format.md)), which is worse, so it was not kept.

**Not built.** Using the departures only if no member has an HTTP port. Nobody can run `remove` in such a cluster, so every replaced host would delay the format for a day, with no way to end the wait.
596ef66 keeps no more than 54dce99 without the port, so this holds for a roll from it too. The same happens to a node that stopped in an orderly way before 64 later departures.
A complete fix stores the absent nodes in the map, and would take effect one release later.

**Test.** `TestFormatAwaitsUnreportedCrashBeforeRoll`, an expected failure.
