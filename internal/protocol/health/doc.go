// Package health decides which links and members work, and routes around broken links.
//
// Each side judges only what it can observe:
//
//   - A node knows its own links. Its Monitor keeps a Peer for each other node, sends through
//     a relay while a direct link is broken (M15), and resigns if it lacks most links (M8).
//   - The leader sees all members. Its Detector has one deadline for each (M3, M14), and
//     compares their Reports to find the slow ones (D2) and an overload (D4).
//
// Nobody is expelled on another member's word, because a report of silence does not show
// which end has failed.
//
// A wrong answer costs only time. Leases, the wait for their expiry and exit notices are in
// package membership, and every layer tolerates lost, repeated and reordered frames.
//
// The package does no I/O and starts no goroutine. See docs/protocol/health.md.
package health
