// Package roamkvtest runs a cluster inside a test's process, with real TLS
// connections on the loopback interface and real files.
//
//	cluster := roamkvtest.Start(t, roamkvtest.Options{})
//	session, err := cluster.Node(0).Acquire(ctx, "device:42")
//	cluster.Stop(0) // a crash
//	session, err = cluster.Node(1).Acquire(ctx, "device:42")
package roamkvtest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

const (
	// Timeout limits every wait of a test, and is the nodes' Config.Timeout.
	// It is 30 seconds, or two minutes under the race detector.
	Timeout = timeoutFactor * 30 * time.Second
	// PollInterval is the interval at which tests check a condition.
	PollInterval = 10 * time.Millisecond

	defaultNodeCount      = 3
	defaultPartitionCount = 16
	minCoordinatorCount   = 3
	drainPeriod           = 100 * time.Millisecond
)

// Options configure a cluster. The zero value gives three nodes.
type Options struct {
	Nodes      int
	Partitions int
	Durability roamkv.Durability
	Settings   roamkv.ClusterSettings
	// NodesPerVoter is that of [roamkv.ClusterOptions].
	NodesPerVoter int
	// Configure, if not nil, modifies the configuration of each node.
	Configure func(*roamkv.Config)
}

// Cluster is a set of nodes, each in a zone of its own. Its methods fail the
// test on any error, so call them only from the test's goroutine.
//
// However slow the machine is, a running node is neither expelled nor demoted unless
// it or the leader is isolated. A benchmark gets no such protection.
type Cluster struct {
	t         testing.TB
	options   Options
	directory string
	seeds     []string
	configs   []roamkv.Config
	// nodes has nil for each node that is stopped.
	nodes []*roamkv.Node
	group node.Group
}

// Start returns a settled cluster, and closes it when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	nodeCount := cmp.Or(options.Nodes, defaultNodeCount)
	c := &Cluster{t: t, options: options, directory: t.TempDir()}
	t.Cleanup(c.StopAll)
	requireNoError(t, roamkv.CreateCredentials(c.getCredentialsDir()))
	for range nodeCount {
		c.seeds = append(c.seeds, PickAddress(t))
	}
	for _, address := range c.seeds {
		c.addConfig(address)
	}
	requireNoError(t, roamkv.CreateCluster(c.configs[0], roamkv.ClusterOptions{
		Nodes:         nodeCount,
		Coordinators:  c.ListFirstCoordinators(),
		Partitions:    cmp.Or(options.Partitions, defaultPartitionCount),
		Durability:    options.Durability,
		NodesPerVoter: options.NodesPerVoter,
		Settings:      options.Settings,
	}))
	c.RestartAll()
	c.WaitUntilSettled()
	return c
}

// ListFirstCoordinators returns the names for [roamkv.ClusterOptions.Coordinators].
func (c *Cluster) ListFirstCoordinators() (names []string) {
	for _, config := range c.configs[:membership.CountFirstCoordinators(len(c.configs))] {
		names = append(names, config.Name)
	}
	return names
}

func (c *Cluster) getCredentialsDir() string { return filepath.Join(c.directory, "credentials") }

func (c *Cluster) addConfig(address string) (index int) {
	index = len(c.configs)
	name := fmt.Sprintf("node-%d", index)
	config := roamkv.Config{
		Name:           name,
		Zone:           fmt.Sprintf("zone-%d", index),
		DataDir:        filepath.Join(c.directory, name),
		CredentialsDir: c.getCredentialsDir(),
		ListenAddress:  address,
		Join:           c.seeds,
		Logger:         newLogger(c.t),
		Timeout:        Timeout,
		DrainPeriod:    drainPeriod,
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	c.configs, c.nodes = append(c.configs, config), append(c.nodes, nil)
	return index
}

// newLogger returns a logger whose output appears if the test fails.
func newLogger(t testing.TB) *slog.Logger {
	if _, isBenchmark := t.(*testing.B); isBenchmark {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(t.Output(), nil))
}

// Len returns the number of nodes, stopped ones included.
func (c *Cluster) Len() int { return len(c.nodes) }

// Node returns the node at index, or nil if it is stopped.
func (c *Cluster) Node(index int) *roamkv.Node { return c.nodes[index] }

// Config returns the configuration of the node at index.
func (c *Cluster) Config(index int) roamkv.Config { return c.configs[index] }

// Add starts one more node, waits until it is ready, and returns its index.
func (c *Cluster) Add() int {
	c.t.Helper()
	index := c.addConfig(PickAddress(c.t))
	c.Restart(index)
	return index
}

// AddEphemeral is Add for a node with [roamkv.Config.Ephemeral], which takes a new name at each start.
func (c *Cluster) AddEphemeral() int {
	c.t.Helper()
	index := c.addConfig(PickAddress(c.t))
	config := &c.configs[index]
	config.Ephemeral, config.Name, config.DataDir = true, "", ""
	c.Restart(index)
	return index
}

// Stop closes the nodes without a drain, which their peers see as one crash.
func (c *Cluster) Stop(indexes ...int) {
	c.t.Helper()
	// On a busy machine, the later nodes could otherwise help to replace the first while it closes.
	for _, index := range indexes {
		if len(indexes) > 1 && c.nodes[index] != nil {
			c.Isolate(index)
		}
	}
	for _, index := range indexes {
		if running := c.nodes[index]; running != nil {
			c.nodes[index] = nil
			requireNoError(c.t, running.Close())
		}
	}
}

// StartNodes starts stopped nodes, without waiting for them.
func (c *Cluster) StartNodes(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		started, err := roamkv.Start(c.configs[index])
		requireNoError(c.t, err)
		c.nodes[index] = started
		if _, isBenchmark := c.t.(*testing.B); !isBenchmark {
			c.group.Add(node.From(started))
		}
	}
}

// Restart stops the nodes if they are running, starts them together, and waits
// until they are ready.
func (c *Cluster) Restart(indexes ...int) {
	c.t.Helper()
	c.Stop(indexes...)
	c.StartNodes(indexes...)
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	for _, index := range indexes {
		requireNoError(c.t, c.nodes[index].WaitUntilReady(ctx))
	}
}

// StopAll stops every node.
func (c *Cluster) StopAll() { c.Stop(c.listIndexes()...) }

// RestartAll restarts every node.
func (c *Cluster) RestartAll() { c.Restart(c.listIndexes()...) }

func (c *Cluster) listIndexes() []int {
	indexes := make([]int, len(c.nodes))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// Isolate drops every frame to and from the node at index.
func (c *Cluster) Isolate(index int) {
	node.From(c.nodes[index]).SetFilter(func(string, bool) bool { return true })
}

// Heal ends the isolation of the node at index.
func (c *Cluster) Heal(index int) { node.From(c.nodes[index]).SetFilter(nil) }

// WaitUntilSettled waits until the running nodes are the only members, no
// partition is being moved, and the cluster can lose any one node.
func (c *Cluster) WaitUntilSettled() {
	c.t.Helper()
	running := slices.DeleteFunc(slices.Clone(c.nodes), func(n *roamkv.Node) bool { return n == nil })
	deadline := time.Now().Add(Timeout)
	for {
		index := slices.IndexFunc(running, func(n *roamkv.Node) bool { return !isSettled(n, len(running)) })
		if index < 0 {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("roamkvtest: the cluster has not settled after %v: %+v", Timeout, running[index].Status())
		}
		time.Sleep(PollInterval)
	}
}

func isSettled(n *roamkv.Node, memberCount int) bool {
	status := n.Status()
	if !node.From(n).IsReady() || !status.Settled || len(status.Members) != memberCount {
		return false
	}
	coordinators := slices.DeleteFunc(status.Members, func(member roamkv.Member) bool { return !member.Coordinator })
	return memberCount < minCoordinatorCount ||
		len(coordinators) == node.From(n).Map().CountExpectedCoordinators() && len(node.From(n).Status().AwaitedCoordinators) == 0
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("roamkvtest: %v", err)
	}
}
