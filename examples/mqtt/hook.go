package main

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"

	mqtt "github.com/mochi-mqtt/server/v2"
	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/roamkv/roamkv"
)

// sessionHook passes each packet to its session before mochi-mqtt acknowledges it.
type sessionHook struct{ mqtt.HookBase }

func getSession(client *mqtt.Client) *session { return client.Net.Conn.(*session) }

func (*sessionHook) Provides(event byte) bool {
	return slices.Contains([]byte{mqtt.OnSessionEstablish, mqtt.OnPacketEncode, mqtt.OnSessionEstablished,
		mqtt.OnSubscribed, mqtt.OnUnsubscribe, mqtt.OnPublish, mqtt.OnPacketProcessed}, event)
}

func (*sessionHook) OnSessionEstablish(client *mqtt.Client, packet packets.Packet) {
	s := getSession(client)
	s.client, client.Properties.Clean, client.Properties.Will = client, true, mqtt.Will{} // mochi-mqtt keeps nothing
	// With equal ids, mochi-mqtt would close the other connection even if this one is refused.
	s.clientID, client.ID = client.ID, rand.Text()
	if packet.ProtocolVersion == 5 {
		s.closeOnError(packets.ErrUnsupportedProtocolVersion)
	} else {
		s.closeOnError(s.acquireHandle(packet.Connect))
	}
}

func (*sessionHook) OnPacketEncode(client *mqtt.Client, packet packets.Packet) packets.Packet {
	packet.SessionPresent = getSession(client).isPresent
	return packet
}

func (*sessionHook) OnSessionEstablished(client *mqtt.Client, _ packets.Packet) {
	s := getSession(client)
	s.sendMessages(func() { s.inFlight = map[uint16]bool{} })
}

func (*sessionHook) OnSubscribed(client *mqtt.Client, packet packets.Packet, grantedQoS []byte) {
	for index, subscription := range packet.Filters {
		clientID, isPrivate := parsePrivateTopic(subscription.Filter)
		if s := getSession(client); grantedQoS[index] != 1 || strings.ContainsAny(subscription.Filter, "+#") || isPrivate && clientID != s.clientID {
			grantedQoS[index] = packets.ErrUnspecifiedError.Code
		} else {
			s.closeOnError(s.addSubscription(subscription.Filter))
		}
	}
}

func (*sessionHook) OnUnsubscribe(client *mqtt.Client, packet packets.Packet) packets.Packet {
	s := getSession(client)
	for _, subscription := range packet.Filters {
		s.closeOnError(s.applyChanges(roamkv.DeleteField(topicPrefix + subscription.Filter)))
	}
	return packet
}

func (*sessionHook) OnPublish(client *mqtt.Client, packet packets.Packet) (packets.Packet, error) {
	s := getSession(client)
	s.closeOnError(publishMessage(context.Background(), s.node, encodeMessage(packet.TopicName, packet.Payload)))
	return packet, packets.CodeSuccessIgnore
}

func (*sessionHook) OnPacketProcessed(client *mqtt.Client, packet packets.Packet, _ error) {
	if s := getSession(client); packet.FixedHeader.Type == packets.Puback {
		s.sendMessages(func() { delete(s.inFlight, packet.PacketID) })
	}
}
