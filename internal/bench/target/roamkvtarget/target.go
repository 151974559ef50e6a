// Package roamkvtarget benchmarks roamkv. Every worker embeds a node, as a
// front-end server would, and uses it through the Go API or the Redis protocol.
package roamkvtarget

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// The offsets of a node's ports.
const (
	peerPortOffset = iota
	respPortOffset
	adminPortOffset
)

// The names of the parts of a record.
const (
	payloadField = "payload"
	countField   = "count"
	lockName     = "session"
)

// Target implements target.Target.
type Target struct{}

// Deploy creates the cluster on the machine of node 0.
func (Target) Deploy(_ context.Context, plan *target.Plan) (target.Deployment, error) {
	options, err := buildClusterOptions(plan)
	if err != nil {
		return nil, err
	}
	if plan.FindMachine(0) != plan.MachineIndex || plan.IsResumed {
		return deployment{}, nil
	}
	config := buildConfig(plan, 0)
	config.Logger = slog.New(slog.DiscardHandler)
	for node := range membership.CountFirstCoordinators(plan.Workload.CountStableNodes()) {
		options.Coordinators = append(options.Coordinators, target.FormatNodeName(node))
	}
	if err := roamkv.CreateCluster(config, options); err != nil {
		return nil, fmt.Errorf("create the cluster: %w", err)
	}
	return deployment{}, nil
}

func buildClusterOptions(plan *target.Plan) (roamkv.ClusterOptions, error) {
	options := roamkv.ClusterOptions{Nodes: plan.Workload.CountStableNodes(), Durability: roamkv.Durability(plan.Durability)}
	for name, value := range plan.Options {
		var err error
		if options.NodesPerVoter, err = strconv.Atoi(value); err != nil || name != "nodes-per-voter" {
			return options, fmt.Errorf("--target-option is %s=%s, but the target roamkv has only nodes-per-voter=INTEGER", name, value)
		}
	}
	return options, nil
}

// Connect starts the node.
func (Target) Connect(plan *target.Plan, node int) (target.Client, error) {
	public, err := roamkv.Start(buildConfig(plan, node))
	if err != nil {
		return nil, err
	}
	poller, err := startStatusPoller(plan, node, public)
	if err != nil {
		return nil, errors.Join(err, public.Close())
	}
	embedded := newEmbeddedClient(plan, public, poller)
	if plan.Interface != "resp" {
		return combiningClient{embedded}, nil
	}
	client, err := newRESPClient(embedded, plan.GetPort(node, respPortOffset))
	if err != nil {
		return nil, errors.Join(err, embedded.Close())
	}
	return client, nil
}

func buildConfig(plan *target.Plan, node int) roamkv.Config {
	const maxSeedCount = 7
	load := plan.Workload
	seeds := make([]string, min(maxSeedCount, load.CountStableNodes()))
	for index := range seeds {
		seeds[index] = plan.GetAddress(index*load.CountStableNodes()/len(seeds), peerPortOffset)
	}
	config := roamkv.Config{
		Name:             target.FormatNodeName(node),
		Zone:             load.GetZone(node),
		DataDir:          plan.GetNodeDirectory(node),
		CredentialsDir:   plan.CredentialsDirectory,
		ListenAddress:    plan.GetListenAddress(node, peerPortOffset),
		AdvertiseAddress: plan.GetAddress(node, peerPortOffset),
		Join:             seeds,
		Logger:           slog.New(slog.NewTextHandler(os.Stderr, nil)),
		DrainPeriod:      max(load.ReconnectSpread.Duration(), time.Millisecond),
		LeaseReads:       load.LeaseReads,
		IdleRelease:      load.IdleRelease.Duration(),
		// The cap must admit every device, since all but one node may fail.
		MaxMemoryBytes: 1<<30 + 2*int64(load.Records)*int64(load.ValueBytes.Max),
	}
	if load.IsEphemeral(node) {
		config.Ephemeral, config.Name, config.DataDir = true, "", ""
	}
	return config
}

// deployment is empty because every node lives inside a worker.
type deployment struct{}

func (deployment) ListServerProcesses() []int            { return nil }
func (deployment) BeginFault(*workload.Event, int) error { return nil }
func (deployment) EndFault(*workload.Event, int) error   { return nil }
func (deployment) Close() error                          { return nil }
