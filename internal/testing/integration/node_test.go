package integration

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestValidateNamesEachInvalidField(t *testing.T) {
	for expected, modify := range map[string]func(*roamkv.Config){
		"DataDir is required":        func(c *roamkv.Config) { c.DataDir = "" },
		"CredentialsDir is required": func(c *roamkv.Config) { c.CredentialsDir = "" },
		`ListenAddress has "7400"`:   func(c *roamkv.Config) { c.ListenAddress = "7400" },
		`AdvertiseAddress has "a"`:   func(c *roamkv.Config) { c.AdvertiseAddress = "a" },
		`Join has "b"`:               func(c *roamkv.Config) { c.Join = []string{"a:1", "b"} },
		"Timeout is -1s":             func(c *roamkv.Config) { c.Timeout = -time.Second },
		"length of Name is 256":      func(c *roamkv.Config) { c.Name = strings.Repeat("n", 256) },
	} {
		config := roamkv.Config{DataDir: "data", CredentialsDir: "credentials"}
		require.NoError(t, config.Validate())
		modify(&config)
		_, err := roamkv.Open(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
}

// newNonMemberConfig returns the configuration of a node that cluster does not have.
func newNonMemberConfig(t *testing.T, cluster *testcluster.Cluster) roamkv.Config {
	config := cluster.Config(0)
	config.Name, config.DataDir, config.ListenAddress = "non-member", t.TempDir(), testcluster.PickAddress(t)
	return config
}

func createCredentials(t *testing.T) (directory string) {
	directory = filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, roamkv.CreateCredentials(directory))
	return directory
}

func TestMisconfiguredNodesAreRefusedAndNothingIsLost(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}), t.Context()
	require.NoError(t, cluster.Node(0).Set(ctx, "key", "value"))

	t.Run("data directory in use", func(t *testing.T) {
		config := cluster.Config(0)
		config.ListenAddress = testcluster.PickAddress(t)
		_, err := roamkv.Open(ctx, config)
		require.ErrorContains(t, err, "in use")
	})
	t.Run("address in use", func(t *testing.T) {
		config := newNonMemberConfig(t, cluster)
		config.ListenAddress = cluster.Config(0).ListenAddress
		// The second attempt shows that the first released the data directory.
		for range 2 {
			_, err := roamkv.Open(ctx, config)
			require.ErrorContains(t, err, "address already in use")
		}
	})
	t.Run("name in use", func(t *testing.T) {
		config := newNonMemberConfig(t, cluster)
		config.Name = cluster.Config(0).Name
		ctx, cancel := context.WithTimeout(ctx, testcluster.Timeout)
		defer cancel()
		_, err := roamkv.Open(ctx, config)
		require.ErrorContains(t, err, config.Name)
		require.NoError(t, ctx.Err())
	})
	t.Run("missing credentials", func(t *testing.T) {
		config := newNonMemberConfig(t, cluster)
		config.CredentialsDir = t.TempDir()
		_, err := roamkv.Open(ctx, config)
		require.ErrorContains(t, err, config.CredentialsDir)
	})
	t.Run("credentials of another cluster", func(t *testing.T) {
		config := newNonMemberConfig(t, cluster)
		config.CredentialsDir = createCredentials(t)
		_, err := roamkv.Open(withShortTimeout(t), config)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "credentials")
		require.Len(t, cluster.Node(0).Status().Members, 1)
	})
	t.Run("empty disk does not found a cluster", func(t *testing.T) {
		config := newNonMemberConfig(t, cluster)
		config.Join = nil
		_, err := roamkv.Open(withShortTimeout(t), config)
		require.Error(t, err)
	})

	cluster.Stop(0)
	t.Run("data directory of another cluster", func(t *testing.T) {
		config := cluster.Config(0)
		config.CredentialsDir = createCredentials(t)
		_, err := roamkv.Open(ctx, config)
		require.ErrorContains(t, err, "another cluster")
	})
	t.Run("second creation", func(t *testing.T) {
		require.ErrorIs(t, roamkv.CreateCluster(cluster.Config(0), roamkv.ClusterOptions{Nodes: 1}), roamkv.ErrClusterExists)
		require.Error(t, roamkv.CreateCredentials(cluster.Config(0).CredentialsDir))
	})

	cluster.Restart(0)
	require.Equal(t, "value", getRecord(t, cluster.Node(0), "key").Value())
}

func newBootstrapConfig(t *testing.T) roamkv.Config {
	return roamkv.Config{
		DataDir:        t.TempDir(),
		CredentialsDir: createCredentials(t),
		ListenAddress:  "127.0.0.1:0",
		Logger:         slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

func TestCreateClusterRejectsInvalidOptions(t *testing.T) {
	config := newBootstrapConfig(t)
	for expected, options := range map[string]roamkv.ClusterOptions{
		"Nodes is -1":          {Nodes: -1},
		"Partitions is 70000":  {Partitions: 70000},
		`Durability is "tape"`: {Durability: "tape"},
		"TokenFloor is":        {TokenFloor: 1 << 63},
		"names of 3 of the 5":  {Nodes: 5},
		"including this node":  {Nodes: 2, Coordinators: []string{"second", "third"}},
	} {
		require.ErrorContains(t, roamkv.CreateCluster(config, options), expected)
	}
}

func TestTokensStartAboveTokenFloor(t *testing.T) {
	const tokenFloor = 1<<50 + 12345
	config := newBootstrapConfig(t)
	require.NoError(t, roamkv.CreateCluster(config, roamkv.ClusterOptions{Nodes: 1, TokenFloor: tokenFloor}))
	node, err := roamkv.Open(t.Context(), config)
	require.NoError(t, err)
	defer node.Close()
	require.Greater(t, acquireHandle(t, node, "key").Token(), uint64(tokenFloor))
}

func TestOperationWithoutDeadlineUsesConfiguredTimeout(t *testing.T) {
	config := newBootstrapConfig(t)
	config.Name, config.Timeout = "first", shortTimeout
	require.NoError(t, roamkv.CreateCluster(config, roamkv.ClusterOptions{Coordinators: []string{"first", "second", "third"}}))
	node, err := roamkv.Start(config)
	require.NoError(t, err)
	defer node.Close()

	require.False(t, node.IsReady())
	require.ErrorIs(t, node.Set(t.Context(), "key", "value"), roamkv.ErrUnavailable)
	require.ErrorIs(t, getError(node.Acquire(t.Context(), "key")), roamkv.ErrUnavailable)
	require.ErrorIs(t, node.Update(t.Context(), "key", func(*roamkv.Draft) error { return nil }), roamkv.ErrUnavailable)
	_, err = node.Count(t.Context())
	require.ErrorIs(t, err, roamkv.ErrUnavailable)
}

func TestCancelledContextAppliesNothing(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	require.NoError(t, node.Set(t.Context(), "key", "value"))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, readErr := node.Get(ctx, "key")
	for _, err := range []error{readErr, node.Set(ctx, "key", "other")} {
		require.ErrorIs(t, err, roamkv.ErrUnavailable)
		require.ErrorIs(t, err, context.Canceled)
	}
	require.Equal(t, "value", getRecord(t, node, "key").Value())
}

func TestCloseEndsHandlesAndOperations(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	node := cluster.Node(0)
	handle := acquireHandle(t, node, "key")
	cluster.Stop(1, 2)
	blocked := make(chan error)
	go func() { blocked <- node.Set(ctx, "other", "value") }()

	require.NoError(t, node.Close())
	require.NoError(t, node.Close())
	require.Error(t, <-blocked)
	waitUntilLost(t, handle)
	require.ErrorIs(t, handle.Set(ctx, "value"), roamkv.ErrFenced)
	_, err := node.Get(ctx, "key")
	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	_, err = node.Count(ctx)
	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	require.False(t, node.Status().Ready)
}

func TestStatusAndLocateNameNodes(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	names := []string{"node-0", "node-1", "node-2"}
	handle := acquireHandle(t, cluster.Node(1), "key")

	status := cluster.Node(1).Status()
	require.Equal(t, "node-1", status.Name)
	require.Contains(t, names, status.Leader)
	require.Equal(t, 1, status.OwnedRecords)
	require.Contains(t, status.Members, roamkv.Member{Name: "node-2", Zone: "zone-2", Address: cluster.Config(2).ListenAddress, Coordinator: true})

	location := locateKey(t, cluster.Node(0), "key")
	require.Equal(t, "node-1", location.Owner)
	require.Equal(t, handle.Token(), location.Sequence)
	require.Contains(t, names, location.Home)
	require.ElementsMatch(t, names, location.Replicas)
	require.Empty(t, locateKey(t, cluster.Node(0), "unused").Owner)
}

func TestScanAndCountSeeEveryRecordAndMoveNone(t *testing.T) {
	const recordCount = 3000
	cluster, ctx := testcluster.Start(t, testcluster.Options{Partitions: 2}), t.Context()
	expected := map[string]string{}
	var group errgroup.Group
	group.SetLimit(64)
	for index := range recordCount {
		key, value := fmt.Sprint("key:", index), fmt.Sprintf("%01000d", index)
		if index == 0 {
			key = ""
		}
		expected[key] = value
		group.Go(func() error { return cluster.Node(0).Set(ctx, key, value) })
	}
	require.NoError(t, group.Wait())
	_, err := cluster.Node(0).Delete(ctx, "key:7")
	require.NoError(t, err)
	delete(expected, "key:7")
	acquireHandle(t, cluster.Node(0), "never written")

	count, err := cluster.Node(1).Count(ctx)
	require.NoError(t, err)
	require.Equal(t, len(expected), count)

	scanned := map[string]string{}
	for entry, err := range cluster.Node(1).Scan(ctx) {
		require.NoError(t, err)
		_, isRepeated := scanned[entry.Key]
		require.False(t, isRepeated, entry.Key)
		scanned[entry.Key] = entry.Record.Value()
	}
	require.Equal(t, expected, scanned)
	for _, err := range cluster.Node(1).Scan(ctx) {
		require.NoError(t, err)
		break
	}
	require.Zero(t, cluster.Node(1).Status().OwnedRecords)
}
