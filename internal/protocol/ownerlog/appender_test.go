package ownerlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// L3: writes that bypass the log would wait for the voters instead.
func TestLastHolderMayBeAsLateAsVoters(t *testing.T) {
	config, holders := DefaultConfig(), make([]clustermap.LogHolder, 3)
	for index := range holders {
		holders[index].Incarnation = clustermap.Incarnation(index + 1)
	}
	for voterLatency, expectedTimeout := range map[time.Duration]time.Duration{
		time.Millisecond:      config.HedgeTimeout,
		50 * time.Millisecond: 200 * time.Millisecond,
		time.Second:           4 * time.Second,
	} {
		a := newAppender(&config, &holderNode{}, &WriterStats{})
		a.installLogs([]clustermap.Log{{Holders: holders}}, nil)
		a.tick(0, voterLatency)
		batch := a.newBatch()
		a.transmit(batch, "", 0)
		for _, holder := range a.current.holders[:2] {
			a.handleReply(holder, &AppendReply{Positions: []uint64{batch.position}}, nil)
		}
		a.tick(expectedTimeout-1, voterLatency)
		require.False(t, a.isStalled(), "voterLatency %v", voterLatency)
		a.tick(expectedTimeout, voterLatency)
		require.True(t, a.isStalled(), "voterLatency %v", voterLatency)
	}
}
