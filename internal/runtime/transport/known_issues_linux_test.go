package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestLinkLeavesWrongNodeOnceNameIsCorrect(t *testing.T) {
	directory := createCredentials(t)
	sender, wrong := startPeer(t, directory), startPeer(t, directory)
	_, port, err := net.SplitHostPort(wrong.Address())
	require.NoError(t, err)
	address := net.JoinHostPort("peer.test", port)
	receiver := startPeer(t, directory, withAdvertiseAddress(address), func(_ *testPeer, config *Config) {
		config.ListenAddress = net.JoinHostPort("127.0.0.2", port)
	})
	var isCorrect atomic.Bool
	sender.hosts.lookupHost = func(context.Context, string) ([]string, error) {
		if isCorrect.Load() {
			return []string{"127.0.0.2"}, nil
		}
		return []string{"127.0.0.1"}, nil
	}
	waitUntil(t, func() bool {
		sender.sendAndFlush(address, "frame")
		return len(wrong.frames) > 0 || errors.Is(sender.GetDialError(address), errHandshake)
	})

	isCorrect.Store(true)
	for range 25 {
		sender.sendAndFlush(address, "frame")
		time.Sleep(200 * time.Millisecond)
	}
	knownissue.AllowFailure(t, "K72", func(t knownissue.T) { require.NotEmpty(t, receiver.frames, "frames at the node that has the name") })
}

func TestCertificateRevokedDuringHandshakeIsRefused(t *testing.T) {
	directory, outdatedDirectory := createCredentials(t), t.TempDir()
	require.NoError(t, credentials.AddAuthority(directory))
	require.NoError(t, os.CopyFS(outdatedDirectory, os.DirFS(directory)))
	require.NoError(t, credentials.Renew(directory))
	receiver, outdated := startPeer(t, directory), startPeer(t, outdatedDirectory)
	conn, err := tls.Dial("tcp", receiver.Address(), outdated.newTLSConfig(laneProtocols[wire.DataLane]))
	require.NoError(t, err)
	defer conn.Close()
	time.Sleep(500 * time.Millisecond) // The receiver verifies the certificate.

	require.NoError(t, credentials.RemoveOldAuthorities(directory))
	require.NoError(t, receiver.reloadCredentials())
	hello := outdated.newHello()
	hello.DialedAddress = receiver.Address()
	_ = writeHello(conn, hello) // fails if the receiver has closed the connection
	time.Sleep(time.Second)
	connectionCount := len(receiver.listConnections())
	knownissue.AllowFailure(t, "K93", func(t knownissue.T) { require.Zero(t, connectionCount) })
}
