package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/support/connlimit"
)

// sendToHostName sends to a name of receiver until a frame arrives.
func sendToHostName(t *testing.T, sender, receiver *testPeer) {
	_, port, _ := net.SplitHostPort(receiver.Address())
	waitUntil(t, func() bool {
		sender.sendAndFlush(net.JoinHostPort("peer.test", port), "frame")
		return len(receiver.frames) > 0
	})
}

func TestDialOutlastsSlowNameServer(t *testing.T) {
	directory := createCredentials(t)
	sender := startPeer(t, directory)
	sender.hosts.lookupHost = func(ctx context.Context, _ string) ([]string, error) {
		select {
		case <-time.After(connectTimeout + 100*time.Millisecond):
			return []string{"127.0.0.1"}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	sendToHostName(t, sender, startPeer(t, directory))
}

func TestLastAnswerOutlivesNameServerButNotName(t *testing.T) {
	peer, expected := startPeer(t, createCredentials(t)), []string{"127.0.0.1"}
	failures := make(chan error, 1)
	peer.hosts.lookupHost = func(ctx context.Context, _ string) ([]string, error) {
		select {
		case err := <-failures:
			if err != nil {
				return nil, err
			}
			return expected, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	requireAnswer := func(expectsStale bool) {
		ips, isStale, err := peer.resolveHost("peer.test")
		require.NoError(t, err)
		require.Equal(t, expected, ips)
		require.Equal(t, expectsStale, isStale)
	}
	failures <- nil
	requireAnswer(false)
	failures <- &net.DNSError{IsTemporary: true}
	requireAnswer(true)
	requireAnswer(true) // the name server does not answer
	failures <- &net.DNSError{IsNotFound: true}
	waitUntil(t, func() bool {
		peer.hosts.mutex.Lock()
		defer peer.hosts.mutex.Unlock()
		return peer.startLookup("peer.test").ips == nil
	})
}

func TestStaleAnswerNeverConnectsToAnotherNode(t *testing.T) {
	directory := createCredentials(t)
	sender, other := startPeer(t, directory), startPeer(t, directory)
	var lookupCount atomic.Int32
	sender.hosts.lookupHost = func(context.Context, string) ([]string, error) {
		if lookupCount.Add(1) == 1 {
			return []string{"127.0.0.1"}, nil
		}
		return nil, &net.DNSError{IsTemporary: true}
	}
	_, _, err := sender.resolveHost("peer.test")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(other.Address())
	waitUntil(t, func() bool {
		sender.sendAndFlush(net.JoinHostPort("peer.test", port), "frame")
		return lookupCount.Load() > 2
	})
	require.Empty(t, other.frames)
}

func TestIdleConnectionsDoNotKeepOutPeers(t *testing.T) {
	directory := createCredentials(t)
	sender, receiver := startPeer(t, directory), startPeer(t, directory)
	for range connlimit.GetMaxHandshakes() + 1 {
		conn, err := net.Dial("tcp", receiver.Address())
		require.NoError(t, err)
		defer conn.Close()
	}
	// A refused dial would drop this frame.
	sender.sendAndFlush(receiver.Address(), "frame")
	require.Equal(t, "frame", receiver.receiveFrame(t).frame)
}
