package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

func (c Config) getCredentialsDir() string { return filepath.Join(c.Directory, "credentials") }

func lockDirectory(directory string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, "dev.lock"))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("another development cluster is running in %s", directory)
	}
	return lock, err
}

// createCluster creates the cluster at the first start only. Whether the first node's
// data directory is empty says nothing, because it may have been deleted (M7).
func (c Config) createCluster(nodes []Node) error {
	path := filepath.Join(c.Directory, "node-count")
	content, err := os.ReadFile(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		err = c.writeBootstrapNode(nodes)
	case err == nil && (c.TokenFloor != 0 || c.AwaitedBackup != "" || c.Standby):
		err = fmt.Errorf("--restore, --standby or --token-floor applies only to a new cluster, but %s already holds one", c.Directory)
	case err == nil:
		err = c.checkNodeCount(path, string(content))
	}
	if err != nil {
		return err
	}
	return writeFile(path, fmt.Appendln(nil, c.NodeCount))
}

// writeBootstrapNode also completes a first start that was interrupted.
func (c Config) writeBootstrapNode(nodes []Node) error {
	if err := roamkv.CreateCredentials(c.getCredentialsDir()); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	bootstrapNode, options := nodes[0], roamkv.ClusterOptions{Nodes: c.NodeCount, TokenFloor: c.TokenFloor, AwaitedBackup: c.AwaitedBackup, Standby: c.Standby}
	for _, node := range nodes[:membership.CountFirstCoordinators(len(nodes))] {
		options.Coordinators = append(options.Coordinators, node.Name)
	}
	err := roamkv.CreateCluster(roamkv.Config{
		Name: bootstrapNode.Name, Zone: bootstrapNode.Zone, DataDir: bootstrapNode.DataDir,
		CredentialsDir: c.getCredentialsDir(), ListenAddress: bootstrapNode.PeerAddress,
	}, options)
	if errors.Is(err, roamkv.ErrClusterExists) {
		return nil
	}
	return err
}

// checkNodeCount refuses to leave nodes out, because partitions would wait for their disks (R8).
// A cluster of one node cannot grow either (M7).
func (c Config) checkNodeCount(path, content string) error {
	previousCount, err := strconv.Atoi(strings.TrimSpace(content))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if c.NodeCount < previousCount || previousCount == 1 && c.NodeCount > 1 {
		return fmt.Errorf("%s holds a cluster of %d nodes, which cannot restart with %d", c.Directory, previousCount, c.NodeCount)
	}
	return nil
}

func writeFile(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}
