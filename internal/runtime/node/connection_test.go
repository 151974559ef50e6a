package node_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// proxyGroup forwards TCP connections, and can discard the bytes of one of them.
type proxyGroup struct {
	goroutines sync.WaitGroup
	// hasSelected is set once the first data connection has carried selectionBytes.
	hasSelected, isDiscarding atomic.Bool
}

// startProxy returns an address that forwards to targetAddress.
func (g *proxyGroup) startProxy(t *testing.T, targetAddress string) string {
	listener, err := net.Listen("tcp", testcluster.PickAddress(t))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	g.goroutines.Go(func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			outbound, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = inbound.Close()
				continue
			}
			g.goroutines.Go(func() { g.forwardBytes(inbound, outbound) })
			g.goroutines.Go(func() { g.forwardBytes(outbound, inbound) })
		}
	})
	return listener.Addr().String()
}

func (g *proxyGroup) forwardBytes(source, destination net.Conn) {
	// selectionBytes exceeds a handshake, so the loser of a simultaneous dial is not selected.
	const selectionBytes = 16 << 10
	defer destination.Close()
	buffer, byteCount, isDataLane, isSelected := make([]byte, 64<<10), 0, false, false
	for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
		isDataLane = isDataLane || bytes.Contains(buffer[:count], []byte("roamkv-data"))
		byteCount += count
		isSelected = isSelected || isDataLane && byteCount > selectionBytes && g.hasSelected.CompareAndSwap(false, true)
		if !isSelected || !g.isDiscarding.Load() {
			_, _ = destination.Write(buffer[:count]) // The other direction's Read reports a failure.
		}
	}
}

func TestSilentDataConnectionIsReplaced(t *testing.T) {
	const keyCount = 48
	proxies := new(proxyGroup)
	t.Cleanup(proxies.goroutines.Wait)
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) {
		config.AdvertiseAddress = proxies.startProxy(t, config.ListenAddress)
	}})
	for index := range keyCount {
		_, _, err := cluster.Node(index%3).AcquireAndApply(t.Context(), fmt.Sprint(index), []roamkv.Change{roamkv.Set(strings.Repeat("x", 4<<10))})
		require.NoError(t, err)
	}
	require.True(t, proxies.hasSelected.Load())
	proxies.isDiscarding.Store(true)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var readers sync.WaitGroup
	var failureCount atomic.Int64
	for index := range 3 * keyCount {
		readers.Go(func() {
			if _, err := cluster.Node(index/keyCount).Get(ctx, fmt.Sprint(index%keyCount)); err != nil {
				failureCount.Add(1)
			}
		})
	}
	readers.Wait()
	status := cluster.Node(0).Status()
	require.Zero(t, failureCount.Load(), "failed reads of %d; member count: %d; warnings: %q", 3*keyCount, len(status.Members), status.Warnings)
}
