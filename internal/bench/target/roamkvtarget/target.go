// Package roamkvtarget benchmarks roamkv. Every worker embeds a node, as a
// front-end server would, and uses it through the Go API or the Redis protocol.
package roamkvtarget

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/command/daemon"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

// The offsets of a node's ports.
const (
	peerPortOffset = iota
	respPortOffset
	adminPortOffset
	probePortOffset
)

// The names of the parts of a record.
const (
	payloadField = "payload"
	countField   = "count"
	lockName     = "session"
)

// scalingOption makes each worker fit GOMAXPROCS to its load, as 'roamkv serve' does. It needs --unset-gomaxprocs.
const scalingOption = "scale-processors"

// Target implements target.Target.
type Target struct{}

// Deploy creates the cluster on the machine of node 0.
func (Target) Deploy(_ context.Context, plan *target.Plan) (target.Deployment, error) {
	options, err := buildClusterOptions(plan)
	if err != nil {
		return nil, err
	}
	loaded, err := credentials.Load(plan.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	deployed := deployment{plan: plan, tlsConfig: loaded.NewTLSConfig()}
	if plan.FindMachine(0) != plan.MachineIndex || plan.IsResumed {
		return deployed, nil
	}
	config := buildConfig(plan, 0)
	config.Logger = slog.New(slog.DiscardHandler)
	for node := range membership.CountFirstCoordinators(plan.Workload.CountStableNodes()) {
		options.Coordinators = append(options.Coordinators, target.FormatNodeName(node))
	}
	if err := roamkv.CreateCluster(config, options); err != nil {
		return nil, fmt.Errorf("create the cluster: %w", err)
	}
	return deployed, nil
}

func buildClusterOptions(plan *target.Plan) (roamkv.ClusterOptions, error) {
	options := roamkv.ClusterOptions{Nodes: plan.Workload.CountStableNodes(), Durability: roamkv.Durability(plan.Durability)}
	for name, value := range plan.Options {
		if name == scalingOption && value == "true" {
			continue
		}
		var err error
		if options.NodesPerVoter, err = strconv.Atoi(value); err != nil || name != "nodes-per-voter" {
			return options, fmt.Errorf("--target-option is %s=%s, but the target roamkv has only nodes-per-voter=INTEGER and %s=true", name, value, scalingOption)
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
	if plan.Options[scalingOption] != "" {
		if os.Getenv("GOMAXPROCS") != "" {
			return nil, errors.Join(fmt.Errorf("--target-option %s requires --unset-gomaxprocs", scalingOption), public.Close())
		}
		go daemon.ScaleProcessors(context.Background())
	}
	if plan.Workload.RealProbe {
		if err := serveProbe(plan, node, public); err != nil {
			return nil, errors.Join(err, public.Close())
		}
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

// deployment has no servers, because every node lives inside a worker.
type deployment struct {
	plan      *target.Plan
	tlsConfig *tls.Config
}

func (deployment) ListServerProcesses() []int            { return nil }
func (deployment) BeginFault(*workload.Event, int) error { return nil }
func (deployment) EndFault(*workload.Event, int) error   { return nil }
func (deployment) Close() error                          { return nil }
