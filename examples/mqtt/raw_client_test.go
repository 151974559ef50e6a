package main

import (
	"bytes"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"
)

// rawClient reads and writes only the packets that its test asks for.
type rawClient struct {
	net.Conn
	t testing.TB
}

// dialBroker uses the segment size of Ethernet, since that of loopback inflates the socket buffers.
func dialBroker(t testing.TB, address string) rawClient {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460)
		})
	}}
	socket, err := dialer.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(2*waitTimeout)))
	return rawClient{socket, t}
}

func (c *cluster) connectRawClient(clientID string, brokerIndex int) rawClient {
	client := dialBroker(c.t, c.clientAddresses[brokerIndex])
	client.writePackets(buildConnect(clientID))
	require.Zero(c.t, client.readPacket().(*packets.ConnackPacket).ReturnCode)
	return client
}

// buildConnect asks for a persistent session, and a will whose payload is clientID.
func buildConnect(clientID string) *packets.ConnectPacket {
	connect := packets.NewControlPacket(packets.Connect).(*packets.ConnectPacket)
	connect.ProtocolName, connect.ProtocolVersion, connect.ClientIdentifier = "MQTT", 4, clientID
	connect.WillFlag, connect.WillTopic, connect.WillMessage = true, willTopic, []byte(clientID)
	return connect
}

func buildPublish(topic, payload string, packetID uint16) packets.ControlPacket {
	publish := packets.NewControlPacket(packets.Publish).(*packets.PublishPacket)
	publish.TopicName, publish.Payload, publish.Qos, publish.MessageID = topic, []byte(payload), 1, packetID
	return publish
}

func buildPuback(message *packets.PublishPacket) packets.ControlPacket {
	puback := packets.NewControlPacket(packets.Puback).(*packets.PubackPacket)
	puback.MessageID = message.MessageID
	return puback
}

func (r rawClient) writePackets(sent ...packets.ControlPacket) {
	var encoded bytes.Buffer
	for _, packet := range sent {
		require.NoError(r.t, packet.Write(&encoded))
	}
	_, err := encoded.WriteTo(r)
	require.NoError(r.t, err)
}

func (r rawClient) readPacket() packets.ControlPacket {
	packet, err := packets.ReadPacket(r)
	require.NoError(r.t, err)
	return packet
}

func (r rawClient) readMessage() *packets.PublishPacket {
	return r.readPacket().(*packets.PublishPacket)
}

func (r rawClient) subscribeTopic(topic string) (grantedQoS byte) {
	subscribe := packets.NewControlPacket(packets.Subscribe).(*packets.SubscribePacket)
	subscribe.MessageID, subscribe.Topics, subscribe.Qoss = 1, []string{topic}, []byte{1}
	r.writePackets(subscribe)
	return r.readPacket().(*packets.SubackPacket).ReturnCodes[0]
}

// sendDisconnect returns once the broker has closed the connection.
func (r rawClient) sendDisconnect() {
	r.writePackets(packets.NewControlPacket(packets.Disconnect))
	for err := error(nil); err == nil; {
		_, err = packets.ReadPacket(r)
	}
}
