# K40: fixes are off until a roll has raised the format

State: fixed

**Found** by models that reviewed the project.

**Cause.** A release spoke three formats. In the two older ones, it could not store or send what an earlier release would drop or misread, so over twenty fixes were off during a roll.
In format 3, a deletion even took a queue's numbers back under a live token.

**Fix.** A release speaks only its own format and the previous one, and a running cluster must be in format 5 before it rolls to this release. Every fix of 596ef66 is therefore on throughout the roll.
That deleted proxied writes, the expulsion on reports, unordered drafts, the limit of a frame for each peer, and the older encodings of all messages between members.

**What had to stay.**

- Every decoder of stored data. After a full stop, the leader raises an older stored format to 5 with its first change of the map, before it admits a member. That is an ordinary raise, since all members are then new.
- The decoders of format 3 for pings and for the messages of discovery and joining. A node of 596ef66 sends that format until it has a map, in any cluster. Deleting them would have kept a restarted old node out during a roll.

A node that joins a running cluster of an older format stops, and says how to upgrade.

**What no system can avoid.** A node that still runs the previous release keeps its bugs until it is upgraded, and state that it must read cannot change until then.

**Tests.** `TestClusterOpensDataDirectoriesOfEveryFormat`, `TestFullRestartRaisesOlderFormatBeforeAnyJoin`, `TestMemberStopsInClusterOfOlderFormat`, `TestNodeRefusesRunningClusterOfOlderFormat`,
`TestOnlyFramesOfMaplessNodesDecodeInOlderFormat` and `TestRollFromPreviousRelease`.
