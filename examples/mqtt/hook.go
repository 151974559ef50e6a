package main

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	mqtt "github.com/mochi-mqtt/server/v2"
	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/roamkv/roamkv"
)

// sessionHook passes each packet to its session before mochi-mqtt acknowledges it.
type sessionHook struct{ mqtt.HookBase }

func getSession(client *mqtt.Client) *session { return client.Net.Conn.(*session) }

func (*sessionHook) Provides(event byte) bool {
	return slices.Contains([]byte{mqtt.OnPacketRead, mqtt.OnSessionEstablish, mqtt.OnPacketEncode, mqtt.OnSessionEstablished,
		mqtt.OnSubscribed, mqtt.OnUnsubscribe, mqtt.OnPublish, mqtt.OnPacketProcessed}, event)
}

// OnPacketRead closes the connection for a packet that mochi-mqtt would misinterpret or drop
// silently. MQTT 3.1.1 has no other way to refuse one.
func (*sessionHook) OnPacketRead(client *mqtt.Client, packet packets.Packet) (packets.Packet, error) {
	isSupported := true
	switch header := packet.FixedHeader; header.Type {
	case packets.Connect:
		isSupported = getSession(client).parseConnect(&packet)
	case packets.Publish:
		isSupported = header.Qos <= 1 && isPublishable(packet.TopicName)
	case packets.Pubrec, packets.Pubrel, packets.Pubcomp, packets.Auth:
		isSupported = false
	}
	if !isSupported {
		slog.Warn("disconnecting a client that uses QoS 2, MQTT 5, an invalid CONNECT or an invalid topic", "address", client.Net.Remote, "packet_type", packets.PacketNames[packet.FixedHeader.Type])
		return packet, packets.ErrRejectPacket
	}
	return packet, nil
}

// parseConnect takes the keep-alive and the will out of a CONNECT. It also hides an empty password,
// because mochi-mqtt refuses that, like an empty will or one with QoS 2.
func (s *session) parseConnect(packet *packets.Packet) (isValid bool) {
	connect := &packet.Connect
	if s.client != nil || connect.WillFlag && (connect.WillQos > 2 || !isPublishable(connect.WillTopic)) {
		return false
	}
	s.keepAlive = time.Duration(connect.Keepalive) * time.Second
	if connect.WillFlag {
		s.will = encodeMessage(connect.WillTopic, connect.WillPayload)
		connect.WillFlag, connect.WillRetain, connect.WillQos = false, false, 0
	}
	connect.PasswordFlag = len(connect.Password) > 0
	code := packet.ConnectValidate()
	return code == packets.CodeSuccess || code == packets.ErrProtocolViolationProtocolVersion // That gets a CONNACK.
}

func isPublishable(topic string) bool { return topic != "" && mqtt.IsValidFilter(topic, true) }

// isSubscribable excludes wildcards, and the filters with "$", such as those of shared subscriptions, whose meaning is the broker's.
func isSubscribable(filter string) bool {
	return !strings.ContainsAny(filter, "+#") && !strings.HasPrefix(filter, "$")
}

func (*sessionHook) OnSessionEstablish(client *mqtt.Client, packet packets.Packet) {
	s := getSession(client)
	s.client, client.Properties.Clean = client, true // mochi-mqtt keeps nothing
	// With equal ids, mochi-mqtt would close the other connection even if this one is refused.
	s.clientID, client.ID = client.ID, rand.Text()
	if packet.ProtocolVersion == 5 {
		s.closeOnError(packets.ErrUnsupportedProtocolVersion)
	} else {
		s.closeOnError(s.acquireHandle(packet.Connect))
	}
}

func (*sessionHook) OnPacketEncode(client *mqtt.Client, packet packets.Packet) packets.Packet {
	if packet.FixedHeader.Type != packets.Connack {
		return packet
	}
	packet.SessionPresent = getSession(client).isPresent
	switch packet.ReasonCode { // mochi-mqtt refuses a CONNECT with these codes of MQTT 5.
	case packets.ErrProtocolViolationProtocolVersion.Code:
		packet.ReasonCode = packets.Err3UnsupportedProtocolVersion.Code
	case packets.ErrUnspecifiedError.Code:
		packet.ReasonCode = packets.Err3ClientIdentifierNotValid.Code
	}
	return packet
}

func (*sessionHook) OnSessionEstablished(client *mqtt.Client, _ packets.Packet) {
	go getSession(client).runSender()
}

func (*sessionHook) OnSubscribed(client *mqtt.Client, packet packets.Packet, grantedQoS []byte) {
	s := getSession(client)
	for index, subscription := range packet.Filters {
		clientID, isPrivate := parsePrivateTopic(subscription.Filter)
		if grantedQoS[index] != 1 || !isSubscribable(subscription.Filter) || isPrivate && clientID != s.clientID {
			grantedQoS[index] = packets.ErrUnspecifiedError.Code
			continue
		}
		s.runRequest(func() error {
			err := s.addSubscription(subscription.Filter)
			if errors.Is(err, roamkv.ErrTooLarge) {
				slog.Warn("refusing a subscription", "client", s.clientID, "error", err)
				grantedQoS[index], err = packets.ErrUnspecifiedError.Code, nil
			}
			return err
		})
	}
}

func (*sessionHook) OnUnsubscribe(client *mqtt.Client, packet packets.Packet) packets.Packet {
	s := getSession(client)
	for _, subscription := range packet.Filters {
		s.runRequest(func() error { return s.applyChanges(s.ctx, roamkv.DeleteField(topicPrefix+subscription.Filter)) })
	}
	return packet
}

func (*sessionHook) OnPublish(client *mqtt.Client, packet packets.Packet) (packets.Packet, error) {
	s, outcome := getSession(client), packets.CodeSuccessIgnore
	s.runRequest(func() error {
		// OnLost can come late, but this read fails as soon as another connection has the session.
		if _, err := s.readRecord(s.ctx); err != nil {
			return err
		}
		err := publishMessage(s.ctx, s.node, encodeMessage(packet.TopicName, packet.Payload), maxPageCount)
		if errors.Is(err, errBacklogFull) { // A disconnect would make the client repeat this message before any other.
			slog.Warn("withholding a PUBACK", "client", s.clientID, "error", err)
			outcome, err = packets.ErrRejectPacket, nil
		}
		return err
	})
	return packet, outcome
}

func (*sessionHook) OnPacketProcessed(client *mqtt.Client, packet packets.Packet, _ error) {
	if s := getSession(client); packet.FixedHeader.Type == packets.Puback {
		s.window.acknowledgePacket(packet.PacketID)
		s.wakeSender()
	}
}
