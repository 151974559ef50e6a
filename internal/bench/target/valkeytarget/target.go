package valkeytarget

import (
	"context"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

// Target implements target.Target.
type Target struct{}

// cluster is what the runners and the workers each derive from the plan.
type cluster struct {
	plan      *target.Plan
	settings  *settings
	shards    [][]server
	tlsConfig *tls.Config
}

func newCluster(plan *target.Plan) (*cluster, error) {
	if err := peer.CheckPlan(plan); err != nil {
		return nil, err
	}
	settings, err := parseSettings(plan)
	if err != nil {
		return nil, err
	}
	loaded, err := credentials.Load(plan.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	return &cluster{plan: plan, settings: settings, shards: placeServers(plan, settings), tlsConfig: loaded.NewTLSConfig()}, nil
}

// Deploy starts this machine's servers, and waits until they are part of a complete cluster.
func (Target) Deploy(ctx context.Context, plan *target.Plan) (target.Deployment, error) {
	c, err := newCluster(plan)
	if err != nil {
		return nil, err
	}
	credentialsDirectory, err := filepath.Abs(plan.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	var processes []peer.Server
	for shardIndex, servers := range c.shards {
		for _, local := range servers {
			if c.isLocal(local) {
				directory := filepath.Join(plan.GetNodeDirectory(local.node), fmt.Sprintf("shard-%d-%d", shardIndex, local.portOffset))
				processes = append(processes, peer.Server{Node: local.node, Directory: directory, Arguments: c.buildArguments(local, credentialsDirectory)})
			}
		}
	}
	return peer.StartServers(ctx, "valkey-server", processes, c.formCluster)
}

// Connect returns a client that dials each server when it first needs it.
func (Target) Connect(plan *target.Plan, _ int) (target.Client, error) {
	c, err := newCluster(plan)
	if err != nil {
		return nil, err
	}
	return newClient(c), nil
}

func (c *cluster) isLocal(s server) bool { return c.plan.FindMachine(s.node) == c.plan.MachineIndex }

func (c *cluster) buildArguments(s server, credentialsDirectory string) []string {
	plan, load := c.plan, c.plan.Workload
	shardBytes := load.Records * load.ValueBytes.Max / c.settings.shardCount
	arguments := []string{
		"--bind", plan.ListenHost, "--port", "0", "--tls-port", strconv.Itoa(plan.GetPort(s.node, s.portOffset)),
		// Client certificates authenticate, so no password is set.
		"--protected-mode", "no", "--tls-auth-clients", "yes", "--tls-cluster", "yes", "--tls-replication", "yes",
		"--tls-protocols", "TLSv1.3", "--tls-ciphersuites", "TLS_AES_128_GCM_SHA256",
		"--tls-ca-cert-file", filepath.Join(credentialsDirectory, credentials.AuthorityCertificateFile),
		"--tls-cert-file", filepath.Join(credentialsDirectory, credentials.NodeCertificateFile),
		"--tls-key-file", filepath.Join(credentialsDirectory, credentials.NodeKeyFile),

		"--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(plan.GetPort(s.node, s.portOffset+1)),
		"--cluster-node-timeout", strconv.FormatInt(c.settings.nodeTimeout.Milliseconds(), 10),
		"--cluster-require-full-coverage", "no", "--cluster-allow-replica-migration", "no", "--cluster-replica-validity-factor", "0",
		"--repl-diskless-sync-delay", "0", "--repl-diskless-load", "swapdb", "--client-output-buffer-limit", "replica 0 0 0",

		"--io-threads", strconv.Itoa(c.settings.ioThreadCount), "--latency-tracking", "no", "--save", "",
		// A small record is one allocation rather than a hash table.
		"--hash-max-listpack-value", "2048",
		// The log may grow to three times the live data, as roamkv's may.
		"--auto-aof-rewrite-min-size", strconv.Itoa(max(64<<20, 3*shardBytes)),
	}
	switch {
	case plan.Durability == "disk":
		return append(arguments, "--appendonly", "yes", "--appendfsync", "always")
	case peer.HasFaults(load):
		// Without a log, a primary that restarts before its failover would empty its replicas.
		return append(arguments, "--appendonly", "yes", "--appendfsync", "everysec")
	default:
		return arguments
	}
}
