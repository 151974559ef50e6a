package main

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/roamkvtest"
)

func TestInterruptedConnectDoesNotMakeCleanSessionPersistent(t *testing.T) {
	node := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	openSession := func() *session {
		// A CONNECT that seems delayed must still have a later generation than the previous one.
		time.Sleep(2 * clockTolerance)
		s := newSession(node, &epochTracker{node: node}, dialBroker(t, listener.Addr().String()).Conn.(*net.TCPConn), time.Now())
		s.clientID = "device"
		return s
	}
	clean := openSession()
	require.NoError(t, clean.acquireHandle(packets.ConnectParams{Clean: true}))
	require.NoError(t, clean.addSubscription("topic"))

	interrupted := openSession()
	interrupted.cancel(nil)
	require.ErrorIs(t, interrupted.acquireHandle(packets.ConnectParams{}), context.Canceled)

	last := openSession()
	require.NoError(t, last.acquireHandle(packets.ConnectParams{}))
	record, err := last.readRecord(t.Context())
	require.NoError(t, err)
	_, isSubscribed := record.Field(topicPrefix + "topic")
	require.False(t, isSubscribed)
	require.False(t, last.isPresent)
}
