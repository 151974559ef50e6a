package node

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/runtime/departures"
	"github.com/roamkv/roamkv/internal/runtime/inbox"
)

// This file is all that the front ends may use of the protocol packages, which they
// do not import. The options and errors of a request are in clientapi.

type (
	// Request is one call of a client.
	Request = owner.Request
	// Step is the operations of an Execute or an Acquire.
	Step = owner.Step
	// Execute is the payload that runs a step.
	Execute = owner.Execute
	// Acquire is the payload that takes a record over.
	Acquire = owner.Acquire
	// Release is the payload that ends a token.
	Release = owner.Release
	// Detach is the payload that ends a handle.
	Detach = owner.Detach
	// Locate is the payload that finds a record's owner.
	Locate = owner.Locate
	// ResultSizeError refuses a step that exceeds its MaxResultBytes.
	ResultSizeError = owner.ResultSizeError
	// Handle is the result of an acquire.
	Handle = owner.Handle
	// EventSubscriber is one client of ReceiveEvents.
	EventSubscriber = inbox.Subscriber
	// DepartureCursor is a position in the sequence of departures.
	DepartureCursor = departures.Cursor
	// ScanOptions selects what Scan returns.
	ScanOptions = replication.ScanOptions
	// ScanPage is one page of a partition's records.
	ScanPage = replication.ScanPage
	// ScanEntry is one record of a ScanPage.
	ScanEntry = replication.Entry
	// Health summarizes a map for operators.
	Health = placement.Health
	// TimeStatus compares the wall clocks with cluster time.
	TimeStatus = clustertime.Status
)

// MaxEventsPerReceive limits the events of one call of ReceiveEvents.
const MaxEventsPerReceive = inbox.MaxEventsPerReceive

// WrapUnavailable is clientapi.WrapUnavailable.
func WrapUnavailable(cause error) error { return clientapi.WrapUnavailable(cause) }

// MeasureResults is owner.MeasureResults.
func MeasureResults(results []record.Result) int { return owner.MeasureResults(results) }

// CheckSafeToStop returns an error if stopping the named nodes at once could stall a partition of m.
func CheckSafeToStop(m *clustermap.Map, names []string) error {
	return placement.CheckSafeToStop(m, names)
}

// CheckSafeToRestart is CheckSafeToStop for nodes that drain before they stop.
func CheckSafeToRestart(m *clustermap.Map, names []string) error {
	return placement.CheckSafeToRestart(m, names)
}

// CanDecommission is CanHandOver for a node that will not return.
func CanDecommission(m *clustermap.Map, name string) bool { return placement.CanDecommission(m, name) }

// CheckHealthyQuorums returns an error if a partition of m would wait for a demoted voter without the named node.
func CheckHealthyQuorums(m *clustermap.Map, name string) error {
	return placement.CheckHealthyQuorums(m, []string{name})
}

// CheckRecordsAvailable returns an error if a partition or an owner log of m cannot be copied.
func CheckRecordsAvailable(m *clustermap.Map) error { return placement.CheckRecordsAvailable(m) }

// CanHandOver reports whether enough members of m remain for the named node to finish a drain.
func CanHandOver(m *clustermap.Map, name string) bool { return placement.CanHandOver(m, name) }

// CountSuccessors returns the number of other members of m that can store the named node's replicas.
func CountSuccessors(m *clustermap.Map, name string) int { return placement.CountSuccessors(m, name) }

// CountCopiesWithout returns the fewest copies that a partition of m has without the named node.
func CountCopiesWithout(m *clustermap.Map, name string) int {
	return placement.CountCopiesWithout(m, name)
}

// Prefetch makes the next reads of keys cheaper, and has no other effect.
func (n *Node) Prefetch(keys []string) { n.core.Prefetch(keys) }
