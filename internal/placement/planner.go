// Package placement decides each partition's home and voters.
package placement

import (
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
)

// Config holds the planner's delays and limits.
type Config struct {
	ReplacementDelay, RebalanceDelay, RepairInterval, BatchInterval time.Duration
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config { return Config{} }

// Joiner is a node that asks to become a member.
type Joiner struct{ Name, Zone, Address string }

// Input lists the membership changes that are due.
type Input struct {
	Now               time.Duration
	Joiners           []Joiner
	Removed, Draining []clustermap.Incarnation
	LostDisks         []string
}

// Planner computes map changes.
type Planner struct{}

// NewPlanner returns a planner for one leader term.
func NewPlanner(Config) *Planner { return &Planner{} }

// RecordSync records a report.
func (*Planner) RecordSync(current *clustermap.Map, from clustermap.Incarnation, partition clustermap.PartitionID, number uint64, blocked bool) {
}

// Plan returns the next change.
func (*Planner) Plan(current *clustermap.Map, input Input) *clustermap.Delta { return nil }

// Health summarizes a map for operators.
type Health struct {
	IsPlaced                bool      `json:"placed"`
	IsSettled               bool      `json:"settled"`
	DegradedPartitions      int       `json:"degraded_partitions"`
	UnavailablePartitions   int       `json:"unavailable_partitions"`
	ReconfiguringPartitions int       `json:"reconfiguring_partitions"`
	Waiting                 []Waiting `json:"waiting,omitempty"`
	Warnings                []string  `json:"warnings,omitempty"`
}

// Waiting describes the partitions that cannot recover without one node.
type Waiting struct {
	Node       string                   `json:"node"`
	Partitions []clustermap.PartitionID `json:"partitions"`
	Advice     string                   `json:"advice"`
}

// Diagnose summarizes m.
func Diagnose(m *clustermap.Map) Health { return Health{} }

// CheckSafeToStop returns an error if stopping the nodes could stall a partition.
func CheckSafeToStop(m *clustermap.Map, names []string) error { return nil }

// HasDuties reports whether incarnation is a home, voter or source.
func HasDuties(m *clustermap.Map, incarnation clustermap.Incarnation) bool { return false }
