package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const disconnectTimeoutMilliseconds = uint(waitTimeout / time.Millisecond)

// load has back ends that publish to devices. Both reconnect to the next broker.
type load struct {
	*cluster
	goroutines sync.WaitGroup
	// acknowledged maps each acknowledged payload to its *device.
	acknowledged                                       sync.Map
	acknowledgedCount, disconnectCount, reconnectCount atomic.Int64
}

// maintainConnection calls runStep at intervals, and reconnects d, until ctx ends.
func (l *load) maintainConnection(ctx context.Context, d *device, brokerIndex int, runStep func(*connection)) {
	const stepInterval = 20 * time.Millisecond
	current := l.subscribeDevice(d, brokerIndex)
	l.goroutines.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(stepInterval) {
			if current == nil {
				brokerIndex++
				if opened, err := l.tryConnect(d, brokerIndex); err == nil {
					assert.Equal(l.t, !d.isClean, opened.isSessionPresent, "session of %s", d.id)
					current = opened
					l.reconnectCount.Add(1)
				}
			} else if runStep(current); !current.IsConnectionOpen() {
				current = nil
				l.disconnectCount.Add(1)
			}
		}
	})
}

func (l *load) startBackEnd(ctx context.Context, brokerIndex int, devices []*device) {
	backEnd, count := &device{id: fmt.Sprint("back-end-", brokerIndex), isClean: true}, 0
	l.maintainConnection(ctx, backEnd, brokerIndex, func(current *connection) {
		count++
		receiver, payload := devices[count%len(devices)], fmt.Sprint(backEnd.id, ":", count)
		if current.publishPayload(receiver.getTopic(), payload) == nil {
			l.acknowledged.Store(payload, receiver)
			l.acknowledgedCount.Add(1)
		}
	})
}

// waitForDeliveries requires further acknowledgements, and the delivery of all but those for offline.
func (l *load) waitForDeliveries(offline *device) {
	expectedCount := l.acknowledgedCount.Load() + 100
	l.waitUntil("every client is connected, and messages are acknowledged", func() bool {
		return l.acknowledgedCount.Load() >= expectedCount && l.reconnectCount.Load() == l.disconnectCount.Load()
	})
	for payload, receiver := range l.acknowledged.Range {
		if receiver != offline {
			l.waitUntil(fmt.Sprint(payload, " is delivered"), func() bool { return receiver.(*device).hasReceived(payload.(string)) })
		}
	}
}

func TestClientsOutlastPausesKillsAndRoll(t *testing.T) {
	const deviceCount, pauseDuration = 90, 2 * time.Second
	l := &load{cluster: startCluster(t)}
	ctx, cancel := context.WithCancel(t.Context())
	defer l.goroutines.Wait()
	defer cancel()
	monitor, offline := &device{id: willTopic}, &device{id: "offline", hasWill: true}
	l.maintainConnection(ctx, monitor, 0, func(*connection) {})
	l.subscribeDevice(offline, 0).Disconnect(disconnectTimeoutMilliseconds)
	devices := []*device{offline}
	for index := range deviceCount {
		devices = append(devices, &device{id: fmt.Sprint("device-", index), hasWill: true, hasPrivateTopic: index%2 == 0})
		l.maintainConnection(ctx, devices[index+1], index, func(*connection) {})
	}
	for index := range brokerCount {
		l.startBackEnd(ctx, index, devices)
	}

	for index := range brokerCount {
		l.waitForDeliveries(offline)
		l.sendSignal(index, syscall.SIGSTOP)
		time.Sleep(pauseDuration) // The cluster expels the broker meanwhile.
		l.sendSignal(index, syscall.SIGCONT)
	}
	l.waitForDeliveries(offline)
	require.Zero(t, l.disconnectCount.Load(), "a pause must disconnect nobody")

	// These devices never reconnect, so their wills are due when their connections end.
	var expectedWills []any
	connectOnce := func(brokerIndex int, isClean bool) *connection {
		id := fmt.Sprint("lost-", len(expectedWills))
		expectedWills = append(expectedWills, id)
		return l.connectDevice(&device{id: id, hasWill: true, isClean: isClean}, brokerIndex)
	}
	require.NoError(t, connectOnce(1, false).socket.Close())
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		for index := range brokerCount {
			connectOnce(index, false)
			connectOnce(index, true)
			l.stopBroker(index, signal)
			l.waitForDeliveries(offline)
			l.startBroker(index)
			l.waitUntil("the broker accepts a client", func() bool {
				_, err := l.tryConnect(&device{id: "first-client", isClean: true}, index)
				return err == nil
			})
			l.waitForDeliveries(offline)
		}
	}
	require.GreaterOrEqual(t, l.disconnectCount.Load(), int64(2*deviceCount))

	// A wrong will would be due no later than the last right one.
	for _, id := range expectedWills {
		l.waitUntil(fmt.Sprint("the will of ", id, " is published"), func() bool { return monitor.hasReceived(id.(string)) })
	}
	require.True(t, l.connectDevice(offline, 1).isSessionPresent)
	l.waitForDeliveries(nil)
	for id := range monitor.receivedAt.Range {
		require.Contains(t, expectedWills, id)
	}
	t.Logf("%d messages, %d reconnects, %d wills", l.acknowledgedCount.Load(), l.reconnectCount.Load(), len(expectedWills))
}

func TestSessionFollowsClientUntilCleanStart(t *testing.T) {
	c, monitor, roaming := startCluster(t), &device{id: willTopic}, &device{id: "roaming"}
	backEnd, first := c.subscribeDevice(monitor, 2), c.subscribeDevice(roaming, 0)
	require.False(t, first.isSessionPresent)
	require.NoError(t, first.waitForReply(first.Subscribe("dropped", 1, nil)))
	require.NoError(t, first.waitForReply(first.Unsubscribe("dropped")))
	for _, topic := range []string{"wildcard/#", "devices/other"} {
		refused := first.Subscribe(topic, 1, nil).(*paho.SubscribeToken)
		require.NoError(t, first.waitForReply(refused))
		require.Equal(t, map[string]byte{topic: 0x80}, refused.Result())
	}

	require.True(t, c.connectDevice(roaming, 1).isSessionPresent)
	c.waitUntil("the takeover closes the first connection", func() bool { return !first.IsConnectionOpen() })
	require.NoError(t, backEnd.publishPayload("dropped", "unsubscribed"))
	require.NoError(t, backEnd.publishPayload("devices/roaming", "unsubscribed"))
	require.NoError(t, backEnd.publishPayload(roaming.id, "subscribed"))
	c.waitUntil("the message is delivered", func() bool { return roaming.hasReceived("subscribed") })
	require.False(t, roaming.hasReceived("unsubscribed"))

	c.connectDevice(&device{id: roaming.id, hasWill: true}, 1).Disconnect(disconnectTimeoutMilliseconds)
	for index := range 2 * maxInFlight {
		require.NoError(t, backEnd.publishPayload(roaming.id, fmt.Sprint(index)))
	}
	c.connectDevice(roaming, 0)
	for index := range 2 * maxInFlight {
		c.waitUntil("the backlog is delivered", func() bool { return roaming.hasReceived(fmt.Sprint(index)) })
	}

	require.False(t, c.subscribeDevice(&device{id: roaming.id, isClean: true}, 2).isSessionPresent)
	last := c.connectDevice(&device{id: roaming.id, hasWill: true}, 0)
	require.False(t, last.isSessionPresent)
	require.False(t, monitor.hasReceived(roaming.id))
	require.NoError(t, last.socket.Close())
	c.waitUntil("the will is published", func() bool { return monitor.hasReceived(roaming.id) })
}

func TestDelayedConnectLeavesLaterSessionUndisturbed(t *testing.T) {
	c, monitor, roaming := startCluster(t), &device{id: willTopic}, &device{id: "roaming", hasWill: true}
	backEnd := c.subscribeDevice(monitor, 1)
	c.sendSignal(2, syscall.SIGSTOP)
	time.Sleep(clockTolerance) // The signal is asynchronous.
	delayed, err := net.Dial("tcp", c.clientAddresses[2])
	require.NoError(t, err)
	defer delayed.Close()
	connect := packets.NewControlPacket(packets.Connect).(*packets.ConnectPacket)
	connect.ProtocolName, connect.ProtocolVersion, connect.ClientIdentifier, connect.CleanSession = "MQTT", 4, roaming.id, true
	require.NoError(t, connect.Write(delayed))
	time.Sleep(time.Second) // the device's connect timeout

	current := c.subscribeDevice(roaming, 0)
	c.sendSignal(2, syscall.SIGCONT)
	require.NoError(t, delayed.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = packets.ReadPacket(delayed)
	require.ErrorIs(t, err, io.EOF, "the delayed CONNECT must get no CONNACK")
	require.NoError(t, backEnd.publishPayload(roaming.id, "message"))
	c.waitUntil("the message is delivered", func() bool { return roaming.hasReceived("message") })
	require.True(t, current.IsConnectionOpen())
	require.False(t, monitor.hasReceived(roaming.id))
}

func TestFullQueueAffectsNoOtherClient(t *testing.T) {
	c, monitor, offline := startCluster(t), &device{id: willTopic}, &device{id: "offline"}
	subscriber := c.connectDevice(offline, 0)
	require.NoError(t, subscriber.waitForReply(subscriber.Subscribe(willTopic, 1, nil)))
	subscriber.Disconnect(disconnectTimeoutMilliseconds)
	backEnd, largest := c.subscribeDevice(monitor, 1), strings.Repeat("x", 256<<10)
	for size := len(largest); size > 0; size /= 2 {
		for range 4 {
			require.NoError(t, backEnd.publishPayload(willTopic, largest[:size]))
		}
	}

	lost := &device{id: "device-that-lost-its-connection", hasWill: true}
	require.NoError(t, c.connectDevice(lost, 2).socket.Close())
	c.waitUntil("the will is published", func() bool { return monitor.hasReceived(lost.id) })
	require.True(t, c.subscribeDevice(offline, 2).isSessionPresent)
	c.waitUntil("the backlog is delivered", func() bool { return offline.hasReceived(largest) })
}

// A load balancer closes the connections of a paused broker, which resumes before the device reconnects.
func TestConnectionClosedDuringPauseHasGracePeriod(t *testing.T) {
	c, monitor, roaming := startCluster(t), &device{id: willTopic}, &device{id: "roaming", hasWill: true}
	backEnd, first := c.subscribeDevice(monitor, 1), c.connectDevice(roaming, 2)
	c.sendSignal(2, syscall.SIGSTOP)
	time.Sleep(minOutage * 3 / 2)
	require.NoError(t, first.socket.Close())
	c.sendSignal(2, syscall.SIGCONT)
	c.connectDevice(&device{id: "after-rejoin"}, 2)
	time.Sleep(time.Second) // the device's backoff

	c.connectDevice(roaming, 0)
	require.NoError(t, backEnd.publishPayload(willTopic, "last"))
	c.waitUntil("the last message is delivered", func() bool { return monitor.hasReceived("last") })
	require.False(t, monitor.hasReceived(roaming.id))
}
