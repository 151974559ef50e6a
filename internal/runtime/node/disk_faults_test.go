package node_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// faultyFileSystem injects faults into the operating system's file system.
type faultyFileSystem struct {
	storage.OSFileSystem
	// isFull fails the writes that extend a file, lacksDescriptors fails Create, and lacksMemory fails reads.
	isFull, lacksDescriptors, lacksMemory atomic.Bool
	// readMutex blocks reads while it is locked, and createMutex blocks Create.
	readMutex, createMutex         sync.RWMutex
	pendingReadCount, failureCount atomic.Int64
	// readDelay is in nanoseconds.
	readDelay atomic.Int64
}

func (s *faultyFileSystem) countFailure(err error) error {
	s.failureCount.Add(1)
	return err
}

func (s *faultyFileSystem) hasFailed() bool { return s.failureCount.Load() > 0 }

func (s *faultyFileSystem) Create(path string) (storage.File, error) {
	s.createMutex.RLock()
	defer s.createMutex.RUnlock()
	if s.lacksDescriptors.Load() {
		return nil, s.countFailure(syscall.EMFILE)
	}
	file, err := s.OSFileSystem.Create(path)
	return faultyFile{file, s}, err
}

func (s *faultyFileSystem) Open(path string) (storage.File, error) {
	file, err := s.OSFileSystem.Open(path)
	return faultyFile{file, s}, err
}

type faultyFile struct {
	storage.File
	faults *faultyFileSystem
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.faults.pendingReadCount.Add(1)
	defer f.faults.pendingReadCount.Add(-1)
	time.Sleep(time.Duration(f.faults.readDelay.Load()))
	f.faults.readMutex.RLock()
	defer f.faults.readMutex.RUnlock()
	if f.faults.lacksMemory.Load() {
		return 0, f.faults.countFailure(syscall.ENOMEM)
	}
	return f.File.ReadAt(buffer, offset)
}

func (f faultyFile) WriteAt(buffer []byte, offset int64) (int, error) {
	if size, _ := f.Size(); f.faults.isFull.Load() && offset+int64(len(buffer)) > size {
		return 0, f.faults.countFailure(syscall.ENOSPC)
	}
	return f.File.WriteAt(buffer, offset)
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testcluster.Timeout, testcluster.PollInterval)
}

// faultyCluster manages all nodes but the last, which runs on faults.
type faultyCluster struct {
	*testcluster.Cluster
	t          *testing.T
	faultyNode *node.Node
	faults     faultyFileSystem
}

func startFaultyCluster(t *testing.T, nodeCount int) *faultyCluster {
	c := &faultyCluster{Cluster: testcluster.Start(t, testcluster.Options{Nodes: nodeCount}), t: t}
	c.Stop(nodeCount - 1)
	config := node.Config(c.Config(nodeCount - 1))
	config.Timeout = time.Second
	var err error
	c.faultyNode, err = node.StartOnFileSystem(config, &c.faults)
	require.NoError(t, err)
	t.Cleanup(func() {
		if c.faultyNode.Close() != nil { // It has timed out, and continues in the background.
			waitUntil(t, func() bool {
				lock, err := c.faults.Lock(filepath.Join(config.DataDir, "lock"))
				return err == nil && lock.Close() == nil
			})
		}
	})
	c.waitUntilHealthy()
	return c
}

func (c *faultyCluster) waitUntilHealthy() {
	c.t.Helper()
	waitUntil(c.t, func() bool {
		local, observed := c.faultyNode.Status(), c.Node(0).Status()
		return local.DiskError == nil && local.LogError == nil && c.faultyNode.IsReady() && observed.Settled && len(observed.Members) == c.Len()
	})
}

// writeKeys writes to every partition.
func (c *faultyCluster) writeKeys(value string) {
	for index := range 64 {
		require.NoError(c.t, c.Node(0).Set(c.t.Context(), fmt.Sprint(index), value))
	}
}

func (c *faultyCluster) fillSegment() { c.writeKeys(strings.Repeat("x", 32<<10)) }

// scanUntil makes every voter read. One scan may be served from unsynced batches.
func (c *faultyCluster) scanUntil(condition func() bool) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	for !condition() {
		for _, err := range c.Node(0).Scan(ctx) {
			require.NoError(c.t, err)
		}
	}
}

func (c *faultyCluster) isFaultyNodeVoter() bool {
	for _, partition := range c.Internal(0).Map().Partitions {
		for _, voter := range partition.Voters {
			if voter.Name == c.faultyNode.Name() {
				return true
			}
		}
	}
	return false
}

func (c *faultyCluster) acquireOnFaultyNode(key string) {
	require.NoError(c.t, c.faultyNode.Execute(c.t.Context(), &owner.Request{Key: key, Payload: &owner.Acquire{}, Timeout: testcluster.Timeout}))
}

func (c *faultyCluster) hasDiskError() bool { return c.faultyNode.Status().DiskError != nil }

func TestNodeKeepsServingWithoutFreeDescriptors(t *testing.T) {
	c := startFaultyCluster(t, 3)
	incarnation := c.faultyNode.Self()
	c.faults.lacksDescriptors.Store(true)
	c.fillSegment()
	waitUntil(t, func() bool { return c.faults.failureCount.Load() > 2 })
	require.NoError(t, c.faultyNode.Status().DiskError)

	segmentCount := c.faultyNode.Stats().Storage.Segments
	c.faults.lacksDescriptors.Store(false)
	waitUntil(t, func() bool { return c.faultyNode.Stats().Storage.Segments > segmentCount })
	c.waitUntilHealthy()
	require.Equal(t, incarnation, c.faultyNode.Self())
}

func TestCoordinatorRecoversFromFullDisk(t *testing.T) {
	c := startFaultyCluster(t, 3)
	c.faults.isFull.Store(true)
	c.Add() // Any change of the map appends to the control log.
	waitUntil(t, c.faults.hasFailed)
	c.faults.isFull.Store(false)
	c.waitUntilHealthy()
}

func TestNodeRecoversFromReadErrors(t *testing.T) {
	c := startFaultyCluster(t, 3)
	c.writeKeys("value")
	c.faults.lacksMemory.Store(true)
	c.scanUntil(c.hasDiskError)
	require.ErrorIs(t, c.faultyNode.Status().DiskError, syscall.ENOMEM)
	c.faults.lacksMemory.Store(false)
	c.waitUntilHealthy()
}

func TestHungCreateIsDetected(t *testing.T) {
	t.Parallel()
	c := startFaultyCluster(t, 3)
	c.faults.createMutex.Lock()
	resume := sync.OnceFunc(c.faults.createMutex.Unlock)
	defer resume()
	c.fillSegment()
	waitUntil(t, c.hasDiskError)
	resume()
	c.waitUntilHealthy()
}

func TestBlockedReadsAddReaders(t *testing.T) {
	c := startFaultyCluster(t, 3)
	c.writeKeys("value")
	c.faults.readMutex.Lock()
	defer c.faults.readMutex.Unlock()
	c.scanUntil(func() bool { return c.faults.pendingReadCount.Load() >= 3 })
}

func TestHungReadBlocksNothingElse(t *testing.T) {
	t.Parallel()
	c := startFaultyCluster(t, 4)
	c.writeKeys("before")
	c.acquireOnFaultyNode("owned")
	c.faults.readMutex.Lock()
	defer c.faults.readMutex.Unlock()
	c.scanUntil(func() bool { return c.faults.pendingReadCount.Load() > 0 })

	write := &owner.Request{
		Key:     "owned",
		Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Set("value", 0)}}},
		Timeout: testcluster.Timeout,
	}
	require.NoError(t, c.faultyNode.Execute(t.Context(), write))
	syncCount := c.faultyNode.Stats().Storage.Syncs
	c.writeKeys("after")
	waitUntil(t, func() bool { return c.faultyNode.Stats().Storage.Syncs > syncCount })

	waitUntil(t, c.hasDiskError)
	require.ErrorContains(t, c.faultyNode.Status().DiskError, "did not return")
	waitUntil(t, func() bool { return !c.isFaultyNodeVoter() })
	_, err := c.Node(1).Acquire(t.Context(), "owned")
	require.NoError(t, err)

	c.faultyNode.SetFilter(func(string, bool) bool { return true })
	write = &owner.Request{Key: "0", Payload: &owner.Execute{Step: owner.Step{Operations: write.GetOperations()}}}
	require.Error(t, c.faultyNode.Execute(context.Background(), write), "Config.Timeout must end the call")
	require.ErrorContains(t, c.faultyNode.Close(), "did not respond")
}

// blockDataPath holds the owner mutex in a callback, as a deadlock would.
func (c *faultyCluster) blockDataPath() (resume func()) {
	c.acquireOnFaultyNode("owned")
	ctx, resume := context.WithCancel(c.t.Context())
	blocked := make(chan struct{})
	go c.faultyNode.Submit(&owner.Request{
		Key:     "owned",
		Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Set("value", 0)}}},
		Done: func(*owner.Request) {
			close(blocked)
			<-ctx.Done()
		},
	})
	<-blocked
	return resume
}

func TestCloseReturnsOnStuckDataPath(t *testing.T) {
	t.Parallel()
	c := startFaultyCluster(t, 3)
	defer c.blockDataPath()()
	require.ErrorContains(t, c.faultyNode.Close(), "did not respond")
}

func TestNodeWithStuckDataPathIsExpelledAndRejoins(t *testing.T) {
	t.Parallel()
	c := startFaultyCluster(t, 3)
	resume := c.blockDataPath()
	waitForMemberCount(t, c.Node(0), 2)
	require.Error(t, c.faultyNode.Status().DataPathError)
	require.False(t, c.faultyNode.IsReady() || c.faultyNode.Monitor().IsReadyForClients())
	require.True(t, c.faultyNode.Monitor().ReadStats().IsMissing)
	ctx, cancel := c.Internal(0).WithDefaultTimeout(t.Context())
	defer cancel()
	request := query.Request{Topic: monitor.ReportTopic, Addresses: []string{c.faultyNode.Address()}, UsesControlLane: func(string) bool { return true }}
	report := query.Send[monitor.Report](ctx, c.Internal(0).Queries(), request)[c.faultyNode.Address()]
	require.NotNil(t, report)
	require.Regexp(t, "data path made no progress.*'kill -QUIT'", report.Problems[0].String())
	_, err := c.Node(1).Acquire(t.Context(), "owned")
	require.NoError(t, err)
	resume()
	c.waitUntilHealthy()
}
