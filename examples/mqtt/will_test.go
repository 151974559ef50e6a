package main

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"
)

// requireNoWills waits for a will that follows the grace period, so that any earlier one is due.
func (c *cluster) requireNoWills(monitor *device) {
	const crashedIndex = 1
	c.connectRawClient("crashed", crashedIndex)
	c.stopBroker(crashedIndex, syscall.SIGKILL)
	c.waitUntil("the will is published", func() bool { return monitor.hasReceived("crashed") })
	for id := range monitor.receivedAt.Range {
		require.Equal(c.t, "crashed", id)
	}
}

// closeDuringDelivery acknowledges a full window and closes the socket, so that the broker's next writes fail.
func (c *cluster) closeDuringDelivery(clientID string, lastPackets ...packets.ControlPacket) {
	c.queueBacklog(clientID, maxInFlight+20, 6)
	client := c.connectRawClient(clientID, 0)
	var pubacks []packets.ControlPacket
	for range maxInFlight {
		pubacks = append(pubacks, buildPuback(client.readMessage()))
	}
	client.writePackets(append(pubacks, lastPackets...)...)
	require.NoError(c.t, client.Close())
}

func TestDisconnectBehindFailedWriteCausesNoWill(t *testing.T) {
	c, monitor := startCluster(t), &device{id: willTopic}
	c.subscribeDevice(monitor, 2)
	disconnect := packets.NewControlPacket(packets.Disconnect)
	c.closeDuringDelivery("subscriber", disconnect)

	var sent []packets.ControlPacket
	for packetID := range uint16(5) {
		sent = append(sent, buildPublish("uplink", "data", packetID+1))
	}
	publisher := c.connectRawClient("publisher", 0)
	publisher.writePackets(append(sent, disconnect)...)
	require.NoError(t, publisher.Close())

	// The takeover comes while the DISCONNECT is still behind the publications.
	replaced := c.connectRawClient("replaced", 0)
	for packetID := range uint16(200) {
		sent = append(sent, buildPublish("uplink", "data", packetID+6))
	}
	replaced.writePackets(append(sent, disconnect)...)
	c.connectDevice(&device{id: "replaced"}, 2)
	c.requireNoWills(monitor)
}

// requireImmediateWill repeats endConnection, since a stall of the test's machine rightly gives a will the grace period.
func (c *cluster) requireImmediateWill(endConnection func(clientID string)) {
	const maxAttemptCount = 10
	monitor := &device{id: willTopic}
	c.subscribeDevice(monitor, 2)
	for attempt := range maxAttemptCount {
		clientID := fmt.Sprint("device-", attempt)
		endConnection(clientID)
		for deadline := time.Now().Add(gracePeriod / 2); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if monitor.hasReceived(clientID) {
				return
			}
		}
	}
	require.Fail(c.t, "no will preceded the grace period")
}

func TestWillIsImmediateIfWriteFailsFirst(t *testing.T) {
	c := startCluster(t)
	c.requireImmediateWill(func(clientID string) { c.closeDuringDelivery(clientID) })
}

func TestTakeoverPublishesWillOfLiveConnection(t *testing.T) {
	c := startCluster(t)
	c.requireImmediateWill(func(clientID string) {
		c.connectRawClient(clientID, 0)
		c.connectDevice(&device{id: clientID}, 1)
	})
}

func TestConnectThatTimedOutInListenQueueHasGracePeriod(t *testing.T) {
	c, monitor := startCluster(t), &device{id: willTopic}
	c.subscribeDevice(monitor, 2).Disconnect(disconnectTimeoutMilliseconds)
	for index := range brokerCount {
		c.stopBroker(index, syscall.SIGKILL)
	}
	c.startBroker(0)
	c.waitUntil("the broker listens", func() bool {
		response, err := c.httpClient.Get("https://" + c.httpAddresses[0] + "/healthz")
		return err == nil && response.Body.Close() == nil
	})
	timedOut := dialBroker(t, c.clientAddresses[0])
	timedOut.writePackets(buildConnect("device"))
	require.NoError(t, timedOut.Close())
	c.startBroker(1)
	c.startBroker(2)
	c.connectDevice(&device{id: "later"}, 0)
	time.Sleep(time.Second) // the device's backoff

	c.connectRawClient("device", 0)
	c.waitUntilReady()
	c.connectDevice(monitor, 0)
	c.requireNoWills(monitor)
}

func TestConnectionClosedByCrashOfBalancerHasGracePeriod(t *testing.T) {
	c, monitor := startCluster(t), &device{id: willTopic}
	c.subscribeDevice(monitor, 2)
	closed := c.connectRawClient("closed", 0)
	c.connectRawClient("half-open", 0)
	c.sendProbe()
	require.NoError(t, closed.Close())
	time.Sleep(3 * minOutage) // the balancer's restart

	for _, clientID := range []string{"closed", "half-open"} {
		c.connectDevice(&device{id: clientID}, 2)
	}
	c.requireNoWills(monitor)
}

func TestPromptFailoverFromCrashedBalancerCausesNoWill(t *testing.T) {
	c, monitor := startCluster(t), &device{id: willTopic}
	c.subscribeDevice(monitor, 2)
	closed := c.connectRawClient("closed", 0)
	c.sendProbe()
	require.NoError(t, closed.Close())
	time.Sleep(minOutage / 4)

	c.connectDevice(&device{id: "closed"}, 2)
	c.requireNoWills(monitor)
}

func TestFailoverOfPublisherFromCrashedBalancerCausesNoWill(t *testing.T) {
	c, monitor := startCluster(t), &device{id: willTopic}
	c.subscribeDevice(monitor, 2)
	closed := c.connectRawClient("closed", 0)
	c.sendProbe()
	// The takeover comes while the close is still behind the publications.
	var sent []packets.ControlPacket
	for packetID := range uint16(500) {
		sent = append(sent, buildPublish("uplink", "data", packetID+1))
	}
	closed.writePackets(sent...)
	require.NoError(t, closed.Close())

	c.connectDevice(&device{id: "closed"}, 2)
	c.requireNoWills(monitor)
}

// The broker itself is healthy, as after a short outage of its link, or with a fault on the balancer's side.
func TestConnectionClosedAfterMissedProbesHasGracePeriod(t *testing.T) {
	c, monitor := startCluster(t), &device{id: willTopic}
	c.subscribeDevice(monitor, 2)
	closedDuringGap, closedAfterGap := c.connectRawClient("during", 0), c.connectRawClient("after", 0)
	c.connectRawClient("half-open", 0)
	c.sendProbe()
	time.Sleep(minOutage * 3 / 2)
	require.NoError(t, closedDuringGap.Close())
	time.Sleep(minOutage / 2)
	c.sendProbe()
	require.NoError(t, closedAfterGap.Close())
	time.Sleep(minOutage / 2) // the devices' backoff

	for _, clientID := range []string{"during", "after", "half-open"} {
		c.connectDevice(&device{id: clientID}, 2)
	}
	c.requireNoWills(monitor)
}

// sendProbe probes the first broker.
func (c *cluster) sendProbe() {
	response, err := c.httpClient.Get("https://" + c.httpAddresses[0] + "/probe?accepting=3")
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
}
