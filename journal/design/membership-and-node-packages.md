# Splitting membership and the node into packages

## Problem

Package `membership` held the member, the coordinator, the leader and cluster time. Any of them could change the state of any other, and most files mixed two or three. `node.Node` had over 150 methods, of which scans, events, departures and the watchdog each used a few fields.

## Membership

The roles import each other in one direction: `leader`, `coordinator`, `member`, `messages`. The calls in the other direction go through three interfaces: `member.Coordinator`, `coordinator.Leader` and `coordinator.Host`.
`membership.Layer` creates the roles and routes messages, and no other package imports them. The roles read the member through accessors, so only its own methods change its lease, map and registry.

| Option | Outcome |
|---|---|
| An interface for all that each role reads | Rejected. The upper roles use about 60 of the member's methods, and there is one implementation |
| Move each test to its role | Only the tests without a cluster moved. The others need all roles, and a harness package would export about 80 helpers. Each role has an `inspect.go` for what they read |
| Move the code by hand | Rejected. A program assigned each declaration to a package, exported what crossed a boundary, and rewrote the mutations, so the move could be repeated on newer code |

Sixty simulator seeds gave the same traces before and after, except for the names of message types.

**What failed.** The first version exported the log's record type, whose decoder needed a function in one of its fields. A caller that omitted it compiled, passed every test of the package and the simulator, and crashed on the first directory of an earlier release.
A restart of real processes found that. The decoder is now a function that takes it as an argument.

## The node

`scanner`, `inbox`, `departures` and `watchdog` each get what they use of the node in a `Host`.

The stall detectors and the isolation detector each corrected for pauses of the process, and now share one running-time clock.
The transport's liveness checks and the link router keep counting their own checks. They run on other goroutines, which can starve while the control loop runs, so that clock would blame their delay on a peer.
