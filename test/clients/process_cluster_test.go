package clients

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/command/devcluster"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

const (
	// waitTimeout only ends a scenario that is stuck. It asserts no speed.
	waitTimeout      = 5 * time.Minute
	pollInterval     = 100 * time.Millisecond
	processNodeCount = 4
)

// processCluster is a development cluster whose nodes can be stopped and restarted.
type processCluster struct {
	t     testing.TB
	nodes []devcluster.Node
	// exits gets the name of each node that has exited.
	exits chan string
}

func startProcessCluster(t testing.TB) *processCluster {
	directory := t.TempDir()
	executable := filepath.Join(directory, "roamkv")
	runTool(t, ".", "go", "build", "-o", executable, "github.com/roamkv/roamkv/cmd/roamkv")
	basePort, err := freeport.Default.Reserve(processNodeCount * devcluster.PortsPerNode)
	require.NoError(t, err)
	c := &processCluster{t: t, exits: make(chan string, 2*processNodeCount)}
	started, err := devcluster.Start(t.Context(), devcluster.Config{
		Executable: executable, Directory: directory, NodeCount: processNodeCount, BasePort: basePort,
		OnExit: func(exited devcluster.Node, _ *os.ProcessState) { c.exits <- exited.Name },
	})
	require.NoError(t, err)
	c.nodes = slices.Clone(started.Manifest.Nodes)
	t.Cleanup(func() {
		require.NoError(t, started.Stop())
		for _, n := range c.nodes {
			if log, err := os.ReadFile(n.LogFile); err == nil && t.Failed() {
				t.Logf("log of %s:\n%s", n.Name, log[max(0, len(log)-16<<10):])
			}
		}
	})
	// A longer lease keeps a busy machine from expelling nodes.
	waitUntil(t, "the lease is set", func() bool {
		return exec.Command(executable, "configure", "--address", c.nodes[0].HTTPAddress, "--lease-duration", "2s").Run() == nil
	})
	return c
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (c *processCluster) sendSignal(index int, signal syscall.Signal) {
	require.NoError(c.t, syscall.Kill(c.nodes[index].PID, signal))
}

func (c *processCluster) stopNode(index int, signal syscall.Signal) {
	c.sendSignal(index, signal)
	select {
	case name := <-c.exits:
		require.Equal(c.t, c.nodes[index].Name, name, "another node has exited")
	case <-time.After(waitTimeout):
		c.t.Fatalf("%s has not exited", c.nodes[index].Name)
	}
}

func (c *processCluster) restartNode(index int) {
	n := &c.nodes[index]
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(c.t, err)
	defer logFile.Close()
	command := exec.CommandContext(c.t.Context(), n.Command[0], n.Command[1:]...)
	command.Stderr = logFile
	require.NoError(c.t, command.Start())
	n.PID = command.Process.Pid
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // every exit is caused by a signal
		c.exits <- n.Name
	}()
	c.t.Cleanup(func() { <-exited })
	c.waitUntilHealthy()
}

func (c *processCluster) waitUntilHealthy() {
	for _, n := range c.nodes {
		client, err := admin.NewClient(admin.ClientConfig{Address: n.HTTPAddress})
		require.NoError(c.t, err)
		waitUntil(c.t, n.Name+" reports a healthy cluster", func() bool {
			ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
			defer cancel()
			status, err := client.GetStatus(ctx)
			return err == nil && status.State == admin.StateHealthy && status.Self.IsReady && len(status.Nodes) == len(c.nodes)
		})
	}
}
