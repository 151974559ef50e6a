package commit

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

// runWithLateVoters logs a third of MaxLogBytes a second for 4 s. One write in latePeriod is never flushed.
func runWithLateVoters(latePeriod int) (peakBytes int, repeatCount uint64) {
	const tick, writesPerTick = 10 * time.Millisecond, 10
	n, writeCount := newRouterNode(), 0
	value := strings.Repeat("x", ownerlog.DefaultConfig().MaxLogBytes/3/int(time.Second/tick)/writesPerTick)
	for n.now = tick; n.now < 4*time.Second; n.now += tick {
		n.sent = nil
		for range writesPerTick {
			key, copied := strconv.Itoa(writeCount), versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}, Value: value}
			n.router.Commit(key, versioned.Copy{}, copied, versioned.Committed)
			if writeCount++; writeCount%latePeriod != 0 {
				n.router.OnCommitted(key, copied.Version)
			}
		}
		n.router.Tick()
		n.router.SendBatch()
		for _, message := range n.sent {
			if sent, isAppend := message.(*ownerlog.Append); isAppend {
				for _, holder := range holders {
					n.router.HandleAppendReply(holder, &ownerlog.AppendReply{Log: firstLog, Positions: []uint64{sent.Batch.Position}, SyncedStart: sent.Start})
				}
			}
		}
		peakBytes = max(peakBytes, n.router.Stats().Bytes)
	}
	return peakBytes, n.router.Stats().Repeats
}

// L6: repetitions would only add to an overload in which all voters are late.
func TestOneLateVoterDoesNotFillBusyLog(t *testing.T) {
	peakBytes, _ := runWithLateVoters(16)
	require.Less(t, peakBytes, ownerlog.DefaultConfig().MaxLogBytes*3/4)
	_, repeatCount := runWithLateVoters(1)
	require.Zero(t, repeatCount)
}
