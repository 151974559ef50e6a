// Package ownerlog appends a member's writes on a few fixed nodes, holds them there and recovers
// them (docs/protocol/owner-log.md). Package commit decides which writes it gets.
//
//	write      Appender -> Holders -> Appender      one batch for many keys
//	recovery   Holder -> Recovery -> Tails of each home -> grant -> ApplyGrant
//
// Appender is the owner's side, and Holder keeps the copies of logs. After an owner's
// expulsion, Recovery reports the tail of its log to the Tails of every home. A Barrier
// tells readers of the voters when those have caught up.
//
// All are deterministic state machines that do no I/O, and none is safe for concurrent
// use. A Holder lives as long as its process, and the others for one incarnation. Before
// Receive, the caller must install a map at least as new as the sender's (M1).
package ownerlog

import (
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Host is the clock and the network of this package's types.
type Host interface {
	clock.Clock
	// Send encodes message before it returns, and never calls back. The message
	// may be lost, delayed, duplicated or reordered.
	Send(to clustermap.Incarnation, lane wire.Lane, message wire.Message)
}
