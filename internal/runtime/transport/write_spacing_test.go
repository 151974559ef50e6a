package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestSpacingFollowsWriteRate(t *testing.T) {
	var p pacer
	for writeRate, expected := range map[float64]time.Duration{2 * maxWriteRate: maxWriteSpacing, maxWriteRate / 2: 0} {
		for range 100 {
			p.adjustSpacing(writeRate)
		}
		require.EqualValues(t, expected, p.writeSpacing.Load())
	}
}

func TestOnlySmallRepeatedWritesOfPacedDataLinkWait(t *testing.T) {
	owner := &Transport{pacer: pacer{origin: time.Now().Add(-2 * time.Hour)}}
	owner.pacer.writeSpacing.Store(int64(time.Hour))
	owner.pacer.isPacing.Store(true)
	newLink := func(lane wire.Lane) *link {
		l := &link{linkKey: linkKey{lane: lane}, transport: owner, queue: acquireBuffer()}
		require.False(t, l.postponeWrite(), "the first write")
		return l
	}
	require.False(t, newLink(wire.ControlLane).postponeWrite())
	large := newLink(wire.DataLane)
	large.queue.bytes = make([]byte, maxSpacedBytes)
	require.False(t, large.postponeWrite())

	small := newLink(wire.DataLane)
	require.True(t, small.postponeWrite())
	require.True(t, small.postponeWrite())
	dueAt := small.writtenAt + time.Hour
	require.Empty(t, owner.postponedLinks.takeDue(nil, dueAt-1))
	require.Equal(t, []*link{small}, owner.postponedLinks.takeDue(nil, dueAt), "the first poll from then flushes the link")
	require.Zero(t, owner.postponedLinks.firstDueAt.Load())
	owner.pacer.isPacing.Store(false)
	require.False(t, small.postponeWrite())
}
