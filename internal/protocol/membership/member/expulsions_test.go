package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func TestExpulsionsOutsideKnownEpochsAreGaps(t *testing.T) {
	l := new(Member)
	l.timeline.Store(presence.NewTimeline(0))
	// replaceMember installs a map whose epoch and only member are both number.
	replaceMember := func(number uint64) {
		member := clustermap.Incarnation(number)
		next := &clustermap.Map{Epoch: number, LastIncarnation: member, Members: []clustermap.Member{{Incarnation: member}}}
		l.recordExpulsions(next, new(messages.MapChange))
		l.maps.current = next
	}
	requireOldestCursor := func(expected uint64) {
		t.Helper()
		require.True(t, l.ListExpulsions(expected-1).HasGap)
		require.False(t, l.ListExpulsions(expected).HasGap)
	}

	replaceMember(10)
	replaceMember(11)
	requireOldestCursor(10)
	require.True(t, l.ListExpulsions(12).HasGap, "the epoch is in the future")
	replaceMember(13)
	requireOldestCursor(13)
	for index := range uint64(maxRememberedExpulsions + 1) {
		replaceMember(14 + index)
	}
	requireOldestCursor(14)
}

func TestCursorAmongSkippedMapsIsGap(t *testing.T) {
	members := []clustermap.Member{{Incarnation: 1, Name: "stays"}, {Incarnation: 2, Name: "leaves"}}
	l := new(Member)
	l.timeline.Store(presence.NewTimeline(0))
	for _, next := range []*clustermap.Map{
		{Epoch: 5, LastIncarnation: 2, Members: members}, {Epoch: 9, LastIncarnation: 2, Members: members[:1]},
	} {
		l.recordExpulsions(next, new(messages.MapChange))
		l.maps.current = next
	}
	for cursor, expected := range map[uint64]struct {
		hasGap bool
		count  int
	}{5: {false, 1}, 6: {true, 0}, 8: {true, 0}, 9: {false, 0}} {
		page := l.ListExpulsions(cursor)
		require.Equal(t, expected.hasGap, page.HasGap, "cursor %d", cursor)
		require.Len(t, page.Expulsions, expected.count, "cursor %d", cursor)
	}
}
