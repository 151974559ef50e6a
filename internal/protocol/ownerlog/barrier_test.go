package ownerlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// barrierHost keeps the last request to each member.
type barrierHost map[clustermap.Incarnation]BarrierRequest

func (barrierHost) Now() clock.Instant { return clock.Instant{} }

func (h barrierHost) Send(to clustermap.Incarnation, _ wire.Lane, message wire.Message) {
	h[to] = *message.(*BarrierRequest)
}

// L13: the caller and voters 1 and 2 are cut off. The next voters may have replaced them, and begun to use logs.
func TestRaceBarrierWithoutLogsReachesOnlyFormerVoters(t *testing.T) {
	outdated := &clustermap.Map{Partitions: []*clustermap.Partition{{
		Voters: []clustermap.Replica{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}},
		Next:   []clustermap.Replica{{Incarnation: 3}, {Incarnation: 4}, {Incarnation: 5}},
	}}}
	for incarnation := range clustermap.Incarnation(6) {
		outdated.Members = append(outdated.Members, clustermap.Member{Incarnation: incarnation + 1})
	}
	requests, hasPassed := barrierHost{}, false
	barrier := NewBarrier(DefaultConfig(), Flushed, outdated, requests)
	barrier.Await(time.Second, func(err error) { hasPassed = err == nil })
	require.Len(t, requests, 5)
	for _, from := range []clustermap.Incarnation{1, 2, 4, 5} {
		require.False(t, hasPassed, "before the reply of %d", from)
		barrier.HandleReply(from, &BarrierReply{requests[from], true})
	}
	require.True(t, hasPassed)
}
