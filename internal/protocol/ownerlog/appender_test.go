package ownerlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

type discardingListener struct{}

func (discardingListener) OnLogged(string, versioned.Version) {}
func (discardingListener) OnConfirmed(string, uint64)         {}
func (discardingListener) BypassWrite(string)                 {}
func (discardingListener) BypassConfirmation(Confirmation)    {}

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
		a := NewAppender(config, &holderNode{}, discardingListener{})
		a.InstallLogs([]clustermap.Log{{Holders: holders}})
		a.Tick(0, voterLatency)
		batch := a.newBatch()
		a.transmit(batch, "", 0)
		for _, holder := range a.current.holders[:2] {
			a.HandleReply(holder, &AppendReply{Positions: []uint64{batch.position}})
		}
		a.Tick(expectedTimeout-1, voterLatency)
		require.False(t, a.IsStalled(), "voterLatency %v", voterLatency)
		a.Tick(expectedTimeout, voterLatency)
		require.True(t, a.IsStalled(), "voterLatency %v", voterLatency)
	}
}

// A dead holder never raises its start position, and without a leader nobody replaces it.
func TestDeadHolderRetainsNoConfirmationOrFlushedRecord(t *testing.T) {
	config := DefaultConfig()
	a := NewAppender(config, &holderNode{}, discardingListener{})
	a.InstallLogs([]clustermap.Log{{Holders: make([]clustermap.Replica, 3)}})
	const roundCount = 100
	var now time.Duration
	for range roundCount {
		record := &Record{Key: "key"}
		a.appendEntry(record, &versioned.Patch{}, false, now)
		a.SendBatch(now)
		require.Same(t, record.entries[0].batch, a.current.findFirstLive())
		record.releaseWhile(func(*liveEntry) bool { return true })
		for range 10 {
			a.AppendConfirmation(Confirmation{Key: "key"}, now)
			a.SendBatch(now)
		}
		a.BypassBatches()
		now += time.Minute
		a.Tick(now, 0)
	}
	require.Len(t, a.current.retained, roundCount)
	require.Nil(t, a.current.findFirstLive())
	require.Equal(t, roundCount-1, a.current.obsoleteCount)
	for _, batch := range a.current.retained {
		require.Empty(t, batch.writes)
	}
}
