package main

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func buildPayload(index, byteCount int) string {
	return fmt.Sprintf("%06d", index) + strings.Repeat("x", byteCount-6)
}

func parsePayloadIndex(t testing.TB, message *packets.PublishPacket) int {
	index, err := strconv.Atoi(string(message.Payload[:6]))
	require.NoError(t, err)
	return index
}

// readThroughIndex acknowledges messages up to lastIndex, and requires each from firstIndex on, in order. QoS 1 allows duplicates.
func (r rawClient) readThroughIndex(firstIndex, lastIndex int) {
	for nextIndex := firstIndex; nextIndex <= lastIndex; {
		message := r.readMessage()
		index := parsePayloadIndex(r.t, message)
		require.LessOrEqual(r.t, index, nextIndex, "a message is missing")
		nextIndex = max(nextIndex, index+1)
		r.writePackets(buildPuback(message))
	}
}

// queueBacklog publishes messageCount messages to the offline client clientID.
func (c *cluster) queueBacklog(clientID string, messageCount, byteCount int) {
	subscriber, backEnd := c.connectRawClient(clientID, 0), c.connectDevice(&device{id: "back-end"}, 1)
	subscriber.subscribeTopic(clientID)
	subscriber.sendDisconnect()
	for index := range messageCount {
		require.NoError(c.t, backEnd.publishPayload(clientID, buildPayload(index, byteCount)))
	}
	backEnd.Disconnect(disconnectTimeoutMilliseconds)
}

func TestSteadyStreamIsTrimmedWhileMessagesAreInFlight(t *testing.T) {
	const messageCount, inFlightCount, byteCount = 200, 4, 16 << 10
	c := startCluster(t)
	subscriber, backEnd := c.connectRawClient("device", 0), c.connectDevice(&device{id: "back-end"}, 1)
	subscriber.subscribeTopic("device")
	var unacknowledged []*packets.PublishPacket
	for index := range messageCount {
		require.NoError(t, backEnd.publishPayload("device", buildPayload(index, byteCount)))
		for isDuplicate := true; isDuplicate; {
			message := subscriber.readMessage()
			isDuplicate = parsePayloadIndex(t, message) < index
			unacknowledged = append(unacknowledged, message)
		}
		for ; parsePayloadIndex(t, unacknowledged[0]) <= index-inFlightCount; unacknowledged = unacknowledged[1:] {
			subscriber.writePackets(buildPuback(unacknowledged[0]))
		}
	}
	subscriber.sendDisconnect()
	c.waitUntil("the stream's last messages are the only ones left", func() bool {
		client := c.connectRawClient("device", 2)
		defer client.sendDisconnect()
		return parsePayloadIndex(t, client.readMessage()) >= messageCount-4*inFlightCount
	})
}

// The backlog exceeds the socket buffers, so the broker's write blocks, as on a slow link.
func TestPacketsAreReadWhileWriteBlocks(t *testing.T) {
	const messageCount, acknowledgedCount = 225, 5
	c, monitor := startCluster(t), &device{id: "monitor"}
	c.subscribeDevice(monitor, 2)
	c.queueBacklog("device", messageCount, 4<<10)
	slow := c.connectRawClient("device", 0)
	slow.readThroughIndex(0, acknowledgedCount-1)
	slow.writePackets(buildPublish(monitor.id, "uplink", 1))
	c.waitUntil("the broker reads the client's packets", func() bool { return monitor.hasReceived("uplink") })
}

func TestTakeoverClosesConnectionWhoseWriteBlocks(t *testing.T) {
	c, monitor := startCluster(t), &device{id: "monitor"}
	backEnd, replaced := c.subscribeDevice(monitor, 2), c.connectRawClient("device", 0)
	replaced.subscribeTopic("device")
	for index := range 9 {
		require.NoError(t, backEnd.publishPayload("device", buildPayload(index, 100<<10)))
	}
	c.connectDevice(&device{id: "device"}, 1)
	c.waitUntil("the replaced connection is closed", func() bool { return buildPublish(monitor.id, "replaced", 1).Write(replaced) != nil })
	require.NoError(t, backEnd.publishPayload(monitor.id, "last"))
	c.waitUntil("the last message is delivered", func() bool { return monitor.hasReceived("last") })
	require.False(t, monitor.hasReceived("replaced"))
}

// The paused broker reads the packet before it learns of the takeover.
func TestReplacedConnectionCannotPublishAfterPause(t *testing.T) {
	c, monitor := startCluster(t), &device{id: "monitor"}
	backEnd, replaced := c.subscribeDevice(monitor, 1), c.connectRawClient("device", 2)
	require.NoError(t, backEnd.waitForReply(backEnd.Subscribe(privatePrefix+monitor.id, 1, nil)))
	c.sendSignal(2, syscall.SIGSTOP)
	c.connectDevice(&device{id: "device"}, 0)
	replaced.writePackets(buildPublish(privatePrefix+monitor.id, "replaced", 1))
	c.sendSignal(2, syscall.SIGCONT)
	_, err := packets.ReadPacket(replaced)
	require.Error(t, err, "the replaced connection must get no PUBACK")
	c.connectDevice(&device{id: "after-rejoin"}, 2)
	require.NoError(t, backEnd.publishPayload(monitor.id, "last"))
	c.waitUntil("the last message is delivered", func() bool { return monitor.hasReceived("last") })
	require.False(t, monitor.hasReceived("replaced"))
}

func TestBacklogBeyondOneRecordIsDeliveredInOrderAcrossCrash(t *testing.T) {
	for _, backlog := range []struct{ messageCount, byteCount int }{{2*maxQueuedMessages + 100, 6}, {40, 100 << 10}} {
		t.Run(fmt.Sprint(backlog.byteCount, " bytes"), func(t *testing.T) {
			c, firstCount := startCluster(t), backlog.messageCount/3
			c.queueBacklog("device", backlog.messageCount, backlog.byteCount)
			first := c.connectRawClient("device", 0)
			first.readThroughIndex(0, firstCount-1)
			c.stopBroker(0, syscall.SIGKILL)
			c.connectRawClient("device", 1).readThroughIndex(firstCount, backlog.messageCount-1)
		})
	}
}

func TestConcurrentPublishersLoseNothingInFullQueue(t *testing.T) {
	const publisherCount, messagesPerPublisher, byteCount = 12, 20, 50 << 10
	c, offline := startCluster(t), &device{id: "offline"}
	c.subscribeDevice(offline, 0).Disconnect(disconnectTimeoutMilliseconds)
	var publishers errgroup.Group
	for publisherIndex := range publisherCount {
		backEnd := c.connectDevice(&device{id: fmt.Sprint("back-end-", publisherIndex)}, publisherIndex)
		publishers.Go(func() (err error) {
			for index := 0; index < messagesPerPublisher && err == nil; index++ {
				err = backEnd.publishPayload(offline.id, buildPayload(publisherIndex*messagesPerPublisher+index, byteCount))
			}
			return err
		})
	}
	require.NoError(t, publishers.Wait())
	c.connectDevice(offline, 1)
	for index := range publisherCount * messagesPerPublisher {
		c.waitUntil(fmt.Sprint("message ", index, " is delivered"), func() bool { return offline.hasReceived(buildPayload(index, byteCount)) })
	}
}
