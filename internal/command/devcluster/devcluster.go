// Package devcluster runs a development cluster: one 'roamkv serve' process per
// node, on the loopback interface.
//
// Its directory holds:
//
//	cluster.json   the running nodes, once all are ready
//	credentials/   shared by the nodes
//	password       shared by the nodes, if Config.RequiresPassword is set
//	node-count     written once the cluster has been created
//	node-N/        a node's data directory
//	node-N.log     its log
package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

const (
	// ManifestFile is the name of the file that describes the running nodes.
	ManifestFile = "cluster.json"
	// PortsPerNode counts a node's consecutive ports: peers, Redis and HTTP.
	PortsPerNode = 3

	maxPort        = 65535
	maxSeedCount   = 5
	startTimeout   = 2 * time.Minute
	statusTimeout  = 2 * time.Second
	statusInterval = 50 * time.Millisecond
)

// Config describes a development cluster.
type Config struct {
	// Executable is the absolute path of the roamkv binary.
	Executable string
	// Directory is created if missing. If it holds a cluster, that one is restarted.
	Directory string
	NodeCount int
	BasePort  int
	// TokenFloor, AwaitedBackup and Standby are those of [roamkv.ClusterOptions]. Only a new cluster accepts them.
	TokenFloor    uint64
	AwaitedBackup string
	Standby       bool
	// SameUserOnly keeps other local users out, although the nodes have no password.
	SameUserOnly bool
	// RequiresPassword keeps them out with a generated password, which only this user can read.
	RequiresPassword bool
	// OnExit is called when a node's process ends, other than by Stop.
	OnExit func(node Node, state *os.ProcessState)
}

// Manifest is the content of cluster.json.
type Manifest struct {
	Nodes []Node `json:"nodes"`
	// PasswordFile is empty unless the nodes require a password.
	PasswordFile string `json:"password_file,omitempty"`
}

// Node describes one node's process.
type Node struct {
	Name          string `json:"name"`
	Zone          string `json:"zone"`
	PID           int    `json:"pid"`
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
	DataDir       string `json:"data_dir"`
	LogFile       string `json:"log_file"`
	// Command starts the node again, from any working directory.
	Command []string `json:"command"`
}

// Cluster is a running development cluster.
type Cluster struct {
	Manifest  Manifest
	config    Config
	lock      *flock.Flock
	processes *processGroup
	password  string
}

// Validate checks the node count and the ports' range.
func (c Config) Validate() error {
	if c.NodeCount < 1 || c.NodeCount > maxPort/PortsPerNode {
		return fmt.Errorf("the node count is %d, but must be from 1 to %d", c.NodeCount, maxPort/PortsPerNode)
	}
	if maxBasePort := maxPort - c.NodeCount*PortsPerNode + 1; c.BasePort < 1 || c.BasePort > maxBasePort {
		return fmt.Errorf("the base port is %d, but for %d nodes it must be from 1 to %d", c.BasePort, c.NodeCount, maxBasePort)
	}
	return nil
}

// Start starts the nodes, waits until the cluster is healthy, and writes cluster.json.
func Start(ctx context.Context, config Config) (_ *Cluster, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, processes: newProcessGroup(config.OnExit)}
	if c.lock, err = lockDirectory(config.Directory); err != nil {
		return nil, err
	}
	if err := c.startNodes(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context) (err error) {
	for index := range c.config.NodeCount {
		c.Manifest.Nodes = append(c.Manifest.Nodes, c.config.describeNode(index))
	}
	if err := errors.Join(c.removeManifest(), c.config.checkPorts()); err != nil {
		return err
	}
	if err := c.config.createCluster(c.Manifest.Nodes); err != nil {
		return err
	}
	if c.config.RequiresPassword {
		c.Manifest.PasswordFile = c.config.getPasswordPath()
		if c.password, err = access.LoadOrGeneratePassword(c.Manifest.PasswordFile); err != nil {
			return err
		}
	}
	for index := range c.Manifest.Nodes {
		if err := c.processes.startNode(&c.Manifest.Nodes[index]); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, node := range c.Manifest.Nodes {
		if err := c.waitUntilHealthy(ctx, node); err != nil {
			return err
		}
	}
	encoded, err := json.MarshalIndent(c.Manifest, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(c.ManifestPath(), append(encoded, '\n'))
}

// ManifestPath returns the absolute path of cluster.json.
func (c *Cluster) ManifestPath() string { return filepath.Join(c.config.Directory, ManifestFile) }

// Stop ends the processes that Start started, and removes cluster.json. The data stays.
func (c *Cluster) Stop() error {
	c.processes.stopAll()
	return errors.Join(c.removeManifest(), c.lock.Close())
}

func (c *Cluster) removeManifest() error { return os.RemoveAll(c.ManifestPath()) }

// waitUntilHealthy waits for more than readiness, so that a node may be killed
// as soon as cluster.json exists.
func (c *Cluster) waitUntilHealthy(ctx context.Context, node Node) error {
	client, err := admin.NewClient(admin.ClientConfig{Address: node.HTTPAddress, Password: c.password})
	if err != nil {
		return err
	}
	for {
		attempt, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := client.GetStatus(attempt)
		if err == nil && status.Clocks.WaitReason != "" {
			// A laptop that is offline has no better clock. The next iteration repeats a step that fails.
			_, _ = client.StepTime(attempt, true)
		}
		cancel()
		isReady := status.Self.IsReady || status.Self.IsReadyForRestore
		if err == nil && isReady && status.State.IsSettled() && len(status.Nodes) >= c.config.NodeCount {
			return nil
		}
		select {
		case <-time.After(statusInterval):
		case exited := <-c.processes.firstExit:
			return fmt.Errorf("%s exited during start-up; %s", exited.Name, describeLog(exited))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w; %s", node.Name, ctx.Err(), describeLog(node))
		}
	}
}

func (c Config) getPasswordPath() string { return filepath.Join(c.Directory, "password") }

func (c Config) formatAddress(portOffset int) string {
	return freeport.FormatAddress(c.BasePort + portOffset)
}

func (c Config) describeNode(index int) Node {
	name := fmt.Sprintf("node-%d", index)
	node := Node{
		Name:          name,
		Zone:          fmt.Sprintf("zone-%d", index),
		PeerAddress:   c.formatAddress(index * PortsPerNode),
		ClientAddress: c.formatAddress(index*PortsPerNode + 1),
		HTTPAddress:   c.formatAddress(index*PortsPerNode + 2),
		DataDir:       filepath.Join(c.Directory, name),
		LogFile:       filepath.Join(c.Directory, name+".log"),
	}
	node.Command = []string{
		c.Executable, "serve",
		"--name", node.Name,
		"--zone", node.Zone,
		"--data-dir", node.DataDir,
		"--credentials-dir", c.getCredentialsDir(),
		"--listen-address", node.PeerAddress,
		"--client-address", node.ClientAddress,
		"--http-address", node.HTTPAddress,
	}
	if c.RequiresPassword {
		node.Command = append(node.Command, "--password-file", c.getPasswordPath())
	} else {
		node.Command = append(node.Command, "--no-password")
	}
	if c.SameUserOnly {
		node.Command = append(node.Command, "--same-user-only")
	}
	for seed := range min(c.NodeCount, maxSeedCount) {
		node.Command = append(node.Command, "--join", c.formatAddress(seed*PortsPerNode))
	}
	return node
}

// checkPorts keeps the readiness check from mistaking another process for a node.
func (c Config) checkPorts() error {
	portCount := c.NodeCount * PortsPerNode
	if err := freeport.Check(c.BasePort, portCount); err != nil {
		return fmt.Errorf("ports %d to %d must be free; choose another base port: %w", c.BasePort, c.BasePort+portCount-1, err)
	}
	return nil
}
