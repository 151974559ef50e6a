package admin_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// sendProbe sends what HAProxy does by default: HTTP/1.0 without a Host header.
func (c *servedCluster) sendProbe(t require.TestingT, index int, requestLine string) (statusCode int) {
	connection, err := net.Dial("tcp", c.addresses[index])
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "%s HTTP/1.0\r\n\r\n", requestLine)
	_, err = fmt.Fscanf(connection, "HTTP/1.0 %d", &statusCode)
	require.NoError(t, err)
	return statusCode
}

func (c *servedCluster) waitForProbe(path string, expectedCode int, indexes ...int) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for _, index := range indexes {
			require.Equal(t, expectedCode, c.sendProbe(t, index, "GET "+path), "node %d", index)
		}
	}, testcluster.Timeout, testcluster.PollInterval)
}

func TestOnlyProbesNeedNoHostHeader(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 1})
	for _, requestLine := range []string{"GET /healthz", "GET /readyz", "GET /probe", "OPTIONS /probe", "GET /probe?accepting=many"} {
		require.Equal(t, http.StatusOK, c.sendProbe(t, 0, requestLine), requestLine)
	}
	require.Equal(t, http.StatusForbidden, c.sendProbe(t, 0, "GET /v1/status"))

	c.Stop(0)
	require.Equal(t, http.StatusServiceUnavailable, c.sendProbe(t, 0, "GET /probe"))
}

func TestIsolatedNodeFailsOnlyWhileOthersAccept(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{})
	c.Isolate(0)
	c.waitForProbe("/probe?accepting=2", http.StatusServiceUnavailable, 0)
	c.waitForProbe("/probe?accepting=2", http.StatusOK, 1, 2)
	require.Equal(t, roamkv.ProbeKeep, c.Node(0).ProbeState(0))

	c.Heal(0)
	c.waitForProbe("/probe?accepting=2", http.StatusOK, 0)
}

func TestFailureOfWholeNetworkFailsNoProbe(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: 5})
	accepting := map[int]bool{}
	for index := range c.Len() {
		c.Isolate(index)
		accepting[index] = true
	}
	require.Eventually(t, func() bool {
		areAllIsolated := true
		for index := range c.Len() {
			areAllIsolated = areAllIsolated && c.Internal(index).CheckIsolation() != nil
			if state := c.Node(index).ProbeState(len(accepting)); state != roamkv.ProbeAccept {
				assert.Equal(t, roamkv.ProbeKeep, state)
				delete(accepting, index)
			}
		}
		return areAllIsolated
	}, testcluster.Timeout, testcluster.PollInterval)
}

func TestDemotedNodeKeepsItsDevicesAndStaysReady(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{})
	repeatCall(t, testcluster.PollInterval, func() { _ = c.Node(2).Set(t.Context(), "key", "a disk fails at its next write") })

	c.Internal(0).SetSyncHook(func() error { return syscall.ENOSPC })
	c.waitForProbe("/probe?accepting=2", http.StatusNotFound, 0)
	c.waitForProbe("/readyz", http.StatusOK, 0)
	c.waitForProbe("/probe", http.StatusOK, 1, 2)
}

func TestOnlyFewNodesAtCapacityRefuseDevices(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.MaxMemoryBytes = 100_000 }})
	fillMemory := func(index int) {
		handle, err := c.Node(index).Acquire(t.Context(), fmt.Sprint("large-", index))
		require.NoError(t, err)
		require.NoError(t, handle.Set(t.Context(), strings.Repeat("x", 95_000)))
	}

	fillMemory(0)
	c.waitForProbe("/probe", http.StatusNotFound, 0)

	fillMemory(1)
	fillMemory(2)
	c.waitForProbe("/probe", http.StatusOK, 0, 1, 2)
}

func TestAcquiresSucceedDuringDrainDelay(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.DrainDelay = time.Hour }})
	ctx, endDelay := context.WithCancel(t.Context())
	drained := make(chan error)
	go func() { drained <- c.Node(0).Drain(ctx) }()
	c.waitForProbe("/probe?accepting=2", http.StatusNotFound, 0)
	c.requireReadiness(http.StatusServiceUnavailable, 0)

	handle, err := c.Node(0).Acquire(t.Context(), "late device")
	require.NoError(t, err)
	require.NoError(t, handle.Set(t.Context(), "value"))

	endDelay()
	require.ErrorIs(t, <-drained, context.Canceled)
	<-handle.Lost()
	require.Eventually(t, c.Internal(0).HasLeft, testcluster.Timeout, testcluster.PollInterval)
	require.Equal(t, roamkv.ProbeKeep, c.Node(0).ProbeState(2))
}
