package knownissues

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// eventRetryInterval is the documented time between the deliveries of an unacknowledged event.
const eventRetryInterval = 15 * time.Second

func (c client) acknowledgeEvent(event command) {
	c.runCommand("ROAM.ACK", event[0], event[1], event[2])
}

func TestAcknowledgedEventIsNotDeliveredLater(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	holder, subscriber := c.nodes[0].connect(), c.nodes[1].connect()
	keys := listKeys("device", 50)
	var releases []command
	for index, token := range holder.runForEach("ROAM.ACQUIRE", keys, "ONLOSS", "will") {
		releases = append(releases, command{"ROAM.RELEASE", keys[index], token, "ABANDON"})
	}
	previousSubscriber := c.nodes[0].connect()
	previousSubscriber.runCommand("ROAM.EVENTS", 10)
	previousSubscriber.runCommand("QUIT")
	holder.runCommands(releases...)
	time.Sleep(500 * time.Millisecond)
	acknowledged := map[any]bool{}
	c.waitUntil("all events are acknowledged", func() bool {
		for _, event := range subscriber.listRows("ROAM.EVENTS", 1000) {
			subscriber.acknowledgeEvent(event)
			acknowledged[event[0]] = true
		}
		return len(acknowledged) == len(keys)
	})
	time.Sleep(6 * time.Second)

	events := holder.listRows("ROAM.EVENTS", 1000)
	require.Empty(t, events)
}

func TestOverlappingEventsOfMovingRecordAreDeliveredOnce(t *testing.T) {
	const sessionCount, acknowledgementLag = 22, 3
	c := startCluster(t, clusterOptions{})
	servers, subscriber := []client{c.nodes[0].connect(), c.nodes[1].connect()}, c.nodes[2].connect()
	var delivered []command
	var repeated []any
	deliveredAt := map[any]time.Time{}
	for index := range sessionCount {
		server := servers[index%2]
		token := server.runCommand("ROAM.ACQUIRE", "device", "ONLOSS", fmt.Sprint("will-", index))
		server.runCommand("ROAM.RELEASE", "device", token, "ABANDON")
		for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
			for _, event := range subscriber.listRows("ROAM.EVENTS", 50) {
				if firstTime, found := deliveredAt[event[3]]; !found {
					deliveredAt[event[3]], delivered = time.Now(), append(delivered, event)
				} else if time.Since(firstTime) < 5*time.Second {
					repeated = append(repeated, event[3])
				}
			}
		}
		for ; len(delivered) >= acknowledgementLag; delivered = delivered[1:] {
			subscriber.acknowledgeEvent(delivered[0])
		}
	}
	require.NotEmpty(t, deliveredAt)
	require.Empty(t, repeated, "events that came twice within 5 s")
}

func TestEventIsRepeatedAfterCrashOfNextHolder(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 4, serveFlags: []string{"--grace-period", "10m"}})
	holder, subscriber := c.nodes[3].connect(), c.nodes[0].connect()
	token := holder.runCommand("ROAM.ACQUIRE", "device", "ONLOSS", "will")
	holder.runCommand("ROAM.RELEASE", "device", token, "ABANDON")
	holder.runCommand("ROAM.ACQUIRE", "device")
	receiveEvent := func() bool { return len(subscriber.listRows("ROAM.EVENTS", 500)) > 0 }
	c.waitUntil("the first delivery", receiveEvent)
	c.nodes[3].kill()

	isRepeated := pollUntil(eventRetryInterval+10*time.Second, receiveEvent)
	require.True(t, isRepeated, "the unacknowledged event was not repeated")
}

func TestLossNoticeOutlastsReconnect(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	holder := c.nodes[0].connect()
	lease := holder.runCommand("ROAM.LEASE", 600_000)
	token := holder.runCommand("ROAM.ACQUIRE", "device", "LEASE", lease)
	broken := c.nodes[0].sendInline(fmt.Sprint("ROAM.NOTICES ", lease, " 0 0"))
	c.nodes[1].connect().runCommand("ROAM.ACQUIRE", "device")
	// The connection breaks after the first byte of the notice.
	_, err := broken.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, broken.Close())

	require.Equal(t, []any{int64(1), []any{[]any{"device", token, "takeover"}}}, holder.runCommand("ROAM.NOTICES", lease, 0, 20000))
}
