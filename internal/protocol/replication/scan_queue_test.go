package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// slowScanHost makes each scan take scanTime.
type slowScanHost struct {
	*testNode
	scanTime   time.Duration
	startTimes []time.Duration
}

func (h *slowScanHost) Send(to clustermap.Incarnation, lane wire.Lane, message wire.Message) {
	if message.Kind() == KindScanReply {
		h.startTimes = append(h.startTimes, h.cluster.now)
		h.cluster.now += h.scanTime
	}
	h.testNode.Send(to, lane, message)
}

// B8: the budget allows one scan per tick, but a scan takes several ticks.
func TestSlowScansTakeHalfOfVoterTime(t *testing.T) {
	const scanCount = 5
	config := DefaultConfig()
	config.WorkPerTick, config.RetransmitTimeout = partitionCost, time.Minute
	c := newCluster(t, config)
	host := &slowScanHost{testNode: c.getNode("a"), scanTime: 100 * time.Millisecond}
	host.voter.host = host
	for range scanCount {
		c.getNode("p").client.Scan(0, "", ScanOptions{}, time.Minute, func(_ ScanPage, err error) { require.NoError(t, err) })
	}
	c.runFor(2*time.Second, allPackets)

	require.Len(t, host.startTimes, scanCount)
	for index := 1; index < scanCount; index++ {
		require.GreaterOrEqual(t, host.startTimes[index]-host.startTimes[index-1], 2*host.scanTime)
	}
}
