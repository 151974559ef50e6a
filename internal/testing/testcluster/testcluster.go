// Package testcluster adds access to the nodes' internals to package roamkvtest.
package testcluster

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/roamkvtest"
)

// The limits of a test's waits.
const (
	Timeout      = roamkvtest.Timeout
	PollInterval = roamkvtest.PollInterval
)

// LongLease is for a test in which a node must keep its lease after it has lost the leader.
var LongLease = roamkv.ClusterSettings{LeaseDuration: 5 * time.Second}

// Options configure a cluster.
type Options = roamkvtest.Options

// EnableLeaseReads is a value for Options.Configure.
func EnableLeaseReads(config *roamkv.Config) { config.LeaseReads = true }

// Cluster is a [roamkvtest.Cluster] with its internals.
type Cluster struct {
	*roamkvtest.Cluster
	t testing.TB
}

// Start is [roamkvtest.Start].
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	return &Cluster{roamkvtest.Start(t, options), t}
}

// Internal returns the internal node of the running node at index.
func (c *Cluster) Internal(index int) *node.Node { return node.From(c.Node(index)) }

// PickAddress is [roamkvtest.PickAddress].
func PickAddress(t testing.TB) string { return roamkvtest.PickAddress(t) }

// OmitOverloadWarning returns a copy of warnings without the one that a busy machine causes.
func OmitOverloadWarning(warnings []string) []string {
	return slices.DeleteFunc(slices.Clone(warnings), func(warning string) bool { return strings.HasPrefix(warning, "the cluster is overloaded") })
}
