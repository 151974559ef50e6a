package ownerlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// L3: writes that bypass the log would wait for the voters instead.
func TestLastHolderMayBeAsLateAsVoters(t *testing.T) {
	config, holders := DefaultConfig(), make([]clustermap.Replica, 3)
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

// A dead holder never raises its start position, and without a leader nobody replaces it.
func TestDeadHolderRetainsNoConfirmationOrFlushedRecord(t *testing.T) {
	config := DefaultConfig()
	a := newAppender(&config, &holderNode{}, &WriterStats{})
	a.installLogs([]clustermap.Log{{Holders: make([]clustermap.Replica, 3)}}, nil)
	const roundCount = 100
	var now time.Duration
	for range roundCount {
		record := newDirtyRecord("key", versioned.Copy{})
		a.appendEntry(record, &versioned.Patch{}, false, now)
		a.sendBatch(now)
		require.Same(t, record.entries[0].batch, a.current.findFirstLive())
		record.releaseWhile(func(*liveEntry) bool { return true })
		for range 10 {
			a.joinBatch(now).confirmations = []confirmation{{key: "key"}}
			a.sendBatch(now)
		}
		a.bypassBatches(func(*sentBatch) {})
		now += time.Minute
		a.tick(now, 0)
	}
	require.Len(t, a.current.retained, roundCount)
	require.Nil(t, a.current.findFirstLive())
	require.Equal(t, roundCount-1, a.current.obsoleteCount)
	for _, batch := range a.current.retained {
		require.Empty(t, batch.writes)
	}
}
