package main

import (
	"context"
	"errors"
	"flag"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

// The offsets of a member's ports.
const (
	clientPortOffset = iota
	peerPortOffset
)

const (
	maxMemberCount = 3
	maxBatchCount  = 128
	// maxRequestBytes exceeds the largest batch.
	maxRequestBytes = 16 << 20
)

// etcdTarget implements target.Target.
type etcdTarget struct{}

// cluster is what the runners and the workers each derive from the plan.
type cluster struct {
	plan *target.Plan
	// memberNodes has the node of each member.
	memberNodes []int

	// These are the values of --target-option. journal/measurements/peer-setup.md has the
	// measurements behind the defaults.
	maxBatchSize, senderCount int
	useLeaderOnly             bool
}

func newCluster(plan *target.Plan) (*cluster, error) {
	c := &cluster{plan: plan}
	placement := peer.NewPlacement(plan.Workload)
	for range min(maxMemberCount, plan.Workload.Nodes) {
		node, _ := placement.AddServer(c.memberNodes, 1)
		c.memberNodes = append(c.memberNodes, node)
	}
	batchLimit := peer.GetMaxBatchSize(plan, maxBatchCount)
	known := flag.NewFlagSet("etcd", flag.ContinueOnError)
	known.IntVar(&c.maxBatchSize, "batch", batchLimit, "")
	known.IntVar(&c.senderCount, "in-flight", 1, "")
	known.BoolVar(&c.useLeaderOnly, "leader-only", true, "")
	if err := errors.Join(peer.CheckPlan(plan), peer.ApplyOptions(plan, known)); err != nil {
		return nil, err
	}
	return c, errors.Join(peer.CheckRange("batch", c.maxBatchSize, 1, batchLimit), peer.CheckRange("in-flight", c.senderCount, 1, 1024))
}

// Deploy starts this machine's members, and waits until the cluster answers.
func (etcdTarget) Deploy(ctx context.Context, plan *target.Plan) (target.Deployment, error) {
	c, err := newCluster(plan)
	if err != nil {
		return nil, err
	}
	credentialsDirectory, err := filepath.Abs(plan.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	var processes []peer.Server
	for _, node := range c.memberNodes {
		if plan.FindMachine(node) == plan.MachineIndex {
			processes = append(processes, peer.Server{Node: node, Directory: plan.GetNodeDirectory(node), Arguments: c.buildArguments(node, credentialsDirectory)})
		}
	}
	return peer.StartServers(ctx, "etcd", processes, func(ctx context.Context) error {
		probe, err := newClient(c, 0)
		if err != nil {
			return err
		}
		return errors.Join(probe.WaitUntilReady(ctx), probe.Close())
	})
}

// Connect returns a client that connects in the background.
func (etcdTarget) Connect(plan *target.Plan, node int) (target.Client, error) {
	c, err := newCluster(plan)
	if err != nil {
		return nil, err
	}
	return newClient(c, node)
}

func (c *cluster) getURL(node, portOffset int) string {
	return "https://" + c.plan.GetAddress(node, portOffset)
}

func (c *cluster) buildArguments(node int, credentialsDirectory string) []string {
	var members []string
	for _, member := range c.memberNodes {
		members = append(members, target.FormatNodeName(member)+"="+c.getURL(member, peerPortOffset))
	}
	return []string{
		"--name", target.FormatNodeName(node), "--data-dir", "data", "--initial-cluster", strings.Join(members, ","),
		"--listen-client-urls", "https://" + c.plan.GetListenAddress(node, clientPortOffset),
		"--listen-peer-urls", "https://" + c.plan.GetListenAddress(node, peerPortOffset),
		"--advertise-client-urls", c.getURL(node, clientPortOffset), "--initial-advertise-peer-urls", c.getURL(node, peerPortOffset),
		// With a separate HTTP port, gRPC over TLS is served by its own faster transport.
		"--listen-client-http-urls", "unix://http.socket", "--enable-grpc-gateway=false",

		"--tls-min-version", "TLS1.3", "--client-cert-auth",
		"--trusted-ca-file", filepath.Join(credentialsDirectory, credentials.AuthorityCertificateFile),
		"--cert-file", filepath.Join(credentialsDirectory, credentials.NodeCertificateFile),
		"--key-file", filepath.Join(credentialsDirectory, credentials.NodeKeyFile),
		// Members verify each other's host names, which a node certificate lacks.
		"--peer-auto-tls",

		"--max-txn-ops", strconv.Itoa(2 * maxBatchCount), "--max-request-bytes", strconv.Itoa(maxRequestBytes),
		"--quota-backend-bytes", strconv.Itoa(64 << 30), "--auto-compaction-retention", "1m", "--log-level", "error",
		"--unsafe-no-fsync=" + strconv.FormatBool(c.plan.Durability == "memory"),
	}
}
