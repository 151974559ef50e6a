package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
	mqtt "github.com/mochi-mqtt/server/v2"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/roamkvtest"
)

// failingListener fails its first accept.
type failingListener struct {
	*net.TCPListener
	hasFailed bool
}

func (l *failingListener) AcceptTCP() (*net.TCPConn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.TCPListener.AcceptTCP()
}

func listenOnLoopback(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestAcceptContinuesAfterError(t *testing.T) {
	listener := listenOnLoopback(t)
	go acceptConnections(&failingListener{TCPListener: listener}, time.Now(), func(context.Context) error { return nil },
		func(socket *net.TCPConn, _ time.Time) { socket.Close() })
	_, err := dialBroker(t, listener.Addr().String()).Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// localBroker runs in the test's process, on one node whose records have at most localRecordBytes.
type localBroker struct {
	*mqtt.Server
	t       *testing.T
	node    *roamkv.Node
	address string
	epochs  *epochTracker
}

const localRecordBytes = 8 << 10

func startLocalBroker(t *testing.T) localBroker {
	node := roamkvtest.Start(t, roamkvtest.Options{
		Nodes: 1, Settings: roamkv.ClusterSettings{MaxRecordBytes: localRecordBytes},
		Configure: func(config *roamkv.Config) { config.Logger = slog.Default() }, // Sessions can outlast the test and its log.
	}).Node(0)
	broker, err := newBroker()
	require.NoError(t, err)
	listener, outages, epochs := listenOnLoopback(t), &outageDetector{node: node}, &epochTracker{node: node}
	go acceptConnections(listener, time.Now(), node.WaitForCapacity, func(socket *net.TCPConn, queueEmptyAt time.Time) {
		serveConnection(broker, newSession(node, epochs, socket, queueEmptyAt), outages)
	})
	return localBroker{broker, t, node, listener.Addr().String(), epochs}
}

func (b localBroker) connectClient(clientID string, isClean bool) rawClient {
	client, connect := dialBroker(b.t, b.address), buildConnect(clientID)
	connect.CleanSession = isClean
	client.writePackets(connect)
	client.readPacket()
	return client
}

func (b localBroker) countRecords(prefix string) (count int) {
	for _, err := range b.node.ScanPrefix(b.t.Context(), prefix) {
		require.NoError(b.t, err)
		count++
	}
	return count
}

func TestRefusedConnectsLeaveNoClients(t *testing.T) {
	b := startLocalBroker(t)
	const mqtt5Connect = "\x10\x0e\x00\x04MQTT\x05\x02\x00\x3c\x00\x00\x01a"
	unsupported, oversized, connect := dialBroker(t, b.address), dialBroker(t, b.address), buildConnect("oversized")
	_, err := io.WriteString(unsupported, mqtt5Connect)
	require.NoError(t, err)
	connect.WillMessage = make([]byte, 5000)
	oversized.writePackets(connect)
	for _, client := range []rawClient{unsupported, oversized} {
		reply, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Empty(t, reply)
	}
	b.connectClient("accepted", true).sendDisconnect()
	require.Eventually(t, func() bool { return b.Clients.Len() == 0 }, waitTimeout, roamkvtest.PollInterval)
}

func TestEndedSubscriptionsMakeSpaceInTopic(t *testing.T) {
	const topic, idBytes = "firmware", 200
	b := startLocalBroker(t)
	buildClientID := func() string { return rand.Text() + strings.Repeat("x", idBytes) }
	live := b.connectClient("live", false)
	require.EqualValues(t, 1, live.subscribeTopic(topic))
	for range 2 * localRecordBytes / idBytes {
		clientID := buildClientID()
		client := b.connectClient(clientID, true)
		require.EqualValues(t, 1, client.subscribeTopic(topic))
		client.sendDisconnect()
		b.connectClient(clientID, true).sendDisconnect() // The clean start ends the subscription.
	}

	require.NoError(t, sweepTopics(t.Context(), b.node))
	subscribers, err := b.node.Get(t.Context(), topicPrefix+topic)
	require.NoError(t, err)
	require.Equal(t, 1, subscribers.FieldCount())

	var grantedQoS byte
	for range localRecordBytes / idBytes {
		grantedQoS = b.connectClient(buildClientID(), false).subscribeTopic(topic)
	}
	require.EqualValues(t, 0x80, grantedQoS, "live subscribers fill the topic")
	b.connectClient("back-end", true).writePackets(buildPublish(topic, "update", 1))
	require.Equal(t, "update", string(live.readMessage().Payload))
}

func TestFullBacklogWithholdsOnlyItsPubacks(t *testing.T) {
	const byteCount, acknowledgedCount = localRecordBytes / 2, maxPageCount + 1 // One message fills the queue.
	b := startLocalBroker(t)
	offline, backEnd := b.connectClient("offline", false), b.connectClient("back-end", true)
	offline.subscribeTopic("data")
	offline.sendDisconnect()
	for index := range acknowledgedCount {
		backEnd.writePackets(buildPublish("data", buildPayload(index, byteCount), uint16(index+1)))
		require.EqualValues(t, index+1, backEnd.readPacket().(*packets.PubackPacket).MessageID)
	}
	online := b.connectClient("online", true)
	online.subscribeTopic("data")
	backEnd.writePackets(buildPublish("data", buildPayload(999, byteCount), 1000), buildPublish("other", "", 1001))
	require.EqualValues(t, 1001, backEnd.readPacket().(*packets.PubackPacket).MessageID)
	require.Equal(t, 999, parsePayloadIndex(t, online.readMessage()))
	online.sendDisconnect()
	b.connectClient("online", true) // The clean start ends its subscription.
	require.NoError(t, publishWill(t.Context(), b.node, encodeMessage("data", []byte(buildPayload(acknowledgedCount, byteCount)))))

	require.NoError(t, sweepPages(t.Context(), b.node))
	require.Equal(t, maxPageCount+1, b.countRecords(pagePrefix))
	b.connectClient("offline", false).readThroughIndex(0, acknowledgedCount)
	require.Eventually(t, func() bool { return sweepPages(t.Context(), b.node) == nil && b.countRecords(pagePrefix) == 0 },
		waitTimeout, roamkvtest.PollInterval)
}

func TestMessageThatNoQueueCanHoldGetsNoPuback(t *testing.T) {
	b := startLocalBroker(t)
	subscriber, backEnd := b.connectClient("device", false), b.connectClient("back-end", true)
	subscriber.subscribeTopic("data")
	for index, byteCount := range []int{6, localRecordBytes, 6} {
		backEnd.writePackets(buildPublish("data", buildPayload(index, byteCount), uint16(index+1)))
	}
	for _, index := range []int{0, 2} {
		require.EqualValues(t, index+1, backEnd.readPacket().(*packets.PubackPacket).MessageID)
		require.Equal(t, fmt.Sprintf("%06d", index), string(subscriber.readMessage().Payload))
	}
}

// Seven messages fill the queue, so it moves to a page while the sender reads and trims it.
func TestPagesAreWrittenDuringDeliveryAndReconnects(t *testing.T) {
	const messageCount, byteCount, messagesPerConnection = 200, 1000, 25
	b := startLocalBroker(t)
	subscriber, backEnd := b.connectClient("device", false), b.connectClient("back-end", true)
	subscriber.subscribeTopic("data")
	for index := range messageCount {
		backEnd.writePackets(buildPublish("data", buildPayload(index, byteCount), uint16(index+1)))
	}
	for index := range messageCount {
		if index%messagesPerConnection == messagesPerConnection-1 {
			subscriber = b.connectClient("device", false)
		}
		subscriber.readThroughIndex(index, index)
		time.Sleep(time.Duration(index%10) * 2 * time.Millisecond)
	}
}
