package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestBulkLaneUsesDataConnectionWhileDialsFail(t *testing.T) {
	directory := createCredentials(t)
	sender, receiver := startPeer(t, directory), startPeer(t, directory, withAdvertiseAddress("peer.test:0"))
	var isBlocked atomic.Bool
	sender.hosts.lookupHost = func(context.Context, string) ([]string, error) {
		if isBlocked.Load() {
			return nil, &net.DNSError{IsNotFound: true}
		}
		return []string{"127.0.0.1"}, nil
	}
	sender.sendUntilReceived(t, receiver, wire.DataLane, "data")
	isBlocked.Store(true)
	waitUntil(t, func() bool {
		_, _, err := sender.resolveHost("peer.test")
		return err != nil
	})

	sender.sendUntilReceived(t, receiver, wire.BulkLane, "while dials fail")
	require.Equal(t, receiver.Address(), sender.Stats().BulkFallbackAddress)

	isBlocked.Store(false)
	waitUntil(t, func() bool {
		sender.Send(receiver.Address(), wire.BulkLane, []byte("afterwards"))
		sender.Flush()
		link := sender.lockLinkForFrame(linkKey{receiver.Address(), wire.BulkLane})
		defer link.mutex.Unlock()
		return link.lane == wire.BulkLane && link.connection != nil
	})
	require.Empty(t, sender.Stats().BulkFallbackAddress)
}
