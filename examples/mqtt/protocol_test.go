package main

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"
)

func (b localBroker) connectWithKeepAlive(clientID string, keepAliveSeconds uint16) rawClient {
	client, connect := dialBroker(b.t, b.address), buildConnect(clientID)
	connect.Keepalive = keepAliveSeconds
	client.writePackets(connect)
	client.readPacket()
	return client
}

func TestKeepAliveLastsOneAndAHalfIntervals(t *testing.T) {
	b := startLocalBroker(t)
	// 1.5 times this interval is 2 modulo 65,536.
	idle := b.connectWithKeepAlive("long", 43692)

	for _, clientID := range []string{"first", "second"} {
		startedAt := time.Now()
		_, err := b.connectWithKeepAlive(clientID, 1).Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.GreaterOrEqual(t, time.Since(startedAt), 1500*time.Millisecond)
	}

	idle.writePackets(packets.NewControlPacket(packets.Pingreq))
	require.IsType(t, new(packets.PingrespPacket), idle.readPacket())
}

func requireClosed(t *testing.T, connection net.Conn) {
	count, err := connection.Read(make([]byte, 1))
	require.Zero(t, count)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestUnsupportedPacketClosesConnection(t *testing.T) {
	b := startLocalBroker(t)
	exactlyOnce := buildPublish("topic", "payload", 1).(*packets.PublishPacket)
	exactlyOnce.Qos = 2
	for name, packet := range map[string]packets.ControlPacket{
		"qos-2": exactlyOnce, "reserved-topic": buildPublish("$SYS/topic", "payload", 1),
		"wildcard": buildPublish("topic/#", "payload", 1), "pubrel": packets.NewControlPacket(packets.Pubrel),
	} {
		t.Run(name, func(t *testing.T) {
			client := b.connectClient(name, true)
			client.writePackets(packet)
			requireClosed(t, client)
		})
	}

	client, connect := dialBroker(t, b.address), buildConnect("invalid-will")
	connect.WillTopic = "wills/+"
	client.writePackets(connect)
	requireClosed(t, client)
}

func TestConnectGetsReturnCodeOfMQTT3(t *testing.T) {
	b := startLocalBroker(t)
	for name, testCase := range map[string]struct {
		changeConnect func(*packets.ConnectPacket)
		expectedCode  byte
	}{
		"empty-password": {func(c *packets.ConnectPacket) { c.UsernameFlag, c.Username, c.PasswordFlag = true, "user", true }, packets.Accepted},
		"empty-id":       {func(c *packets.ConnectPacket) { c.ClientIdentifier = "" }, packets.ErrRefusedIDRejected},
		"version-6":      {func(c *packets.ConnectPacket) { c.ProtocolVersion = 6 }, packets.ErrRefusedBadProtocolVersion},
	} {
		t.Run(name, func(t *testing.T) {
			client, connect := dialBroker(t, b.address), buildConnect(name)
			testCase.changeConnect(connect)
			client.writePackets(connect)
			require.Equal(t, testCase.expectedCode, client.readPacket().(*packets.ConnackPacket).ReturnCode)
		})
	}

	client, connect := dialBroker(t, b.address), buildConnect("retain-without-will")
	connect.WillFlag, connect.WillRetain = false, true
	client.writePackets(connect)
	requireClosed(t, client)
}

func TestEmptyWillWithQoS2IsPublished(t *testing.T) {
	b := startLocalBroker(t)
	monitor := b.connectClient("monitor", true)
	require.EqualValues(t, 1, monitor.subscribeTopic(willTopic))

	client, connect := dialBroker(t, b.address), buildConnect("device")
	connect.WillMessage, connect.WillQos, connect.WillRetain = nil, 2, true
	client.writePackets(connect)
	require.Zero(t, client.readPacket().(*packets.ConnackPacket).ReturnCode)
	client.writePackets(buildConnect("second-connect"))
	requireClosed(t, client)

	will := monitor.readMessage()
	require.Equal(t, willTopic, will.TopicName)
	require.Empty(t, will.Payload)
}

func TestSharedSubscriptionIsRefused(t *testing.T) {
	client := startLocalBroker(t).connectClient("worker", true)
	for _, filter := range []string{"$share/workers/jobs", "$SHARE/workers/jobs", "$queue/jobs", "$SYS/broker/uptime"} {
		require.EqualValues(t, 0x80, client.subscribeTopic(filter), filter)
	}
	require.EqualValues(t, 1, client.subscribeTopic("jobs"))
}
