package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// D13.
func TestSlowHolderIsListedBeforeItIsDemoted(t *testing.T) {
	const slowIndex = 7
	test := newFleetTest(48)
	test.delayMembersInTurn(1)
	test.run(time.Minute)
	// All round trips show an overload.
	delay := 30 * time.Millisecond
	test.getRoundTrip = func(index int) time.Duration {
		if index == slowIndex {
			return delay
		}
		return 30 * time.Millisecond
	}
	test.run(2 * time.Second)
	slow := test.members[slowIndex].Incarnation

	delay = 200 * time.Millisecond
	test.run(1500 * time.Millisecond)
	require.True(t, test.IsOverloaded(test.now))
	require.Zero(t, test.members[slowIndex].Demotion)
	require.Equal(t, slow, test.ListSlowHolders(test.now)[0])

	delay = 30 * time.Millisecond
	test.run(test.config.SaturationHold / 2)
	require.Contains(t, test.ListSlowHolders(test.now), slow)
	test.run(maxHoldFactor * test.config.SaturationHold)
	require.Empty(t, test.ListSlowHolders(test.now))
}

func TestEvenOverloadHasNoSlowHolder(t *testing.T) {
	test := newFleetTest(24)
	test.getRoundTrip = func(index int) time.Duration { return time.Duration(100+10*index) * time.Millisecond }
	test.run(10 * time.Second)
	require.Equal(t, []clustermap.Incarnation(nil), test.ListSlowHolders(test.now))
}
