package ownerlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// L15: partition 0 has lost its voter, so its hints are never answered.
func TestBlockedPartitionTakesOneHintSlot(t *testing.T) {
	const self, keyCount, slotCount = 2, 200, 8
	id, config := clustermap.LogID{Owner: 1}, DefaultConfig()
	config.FlushInterval = 0
	current := &clustermap.Map{
		Settings: clustermap.Settings{FormatVersion: wire.Version}, Members: []clustermap.Member{{Incarnation: self}}, Logs: []clustermap.Log{{ID: id}},
		Partitions: []*clustermap.Partition{{Voters: []clustermap.Replica{{Incarnation: 1}}}, {Voters: []clustermap.Replica{{Incarnation: self}}}},
	}
	var payload []byte
	for index := range keyCount {
		payload = wire.Append(payload, &Entry{Key: fmt.Sprint(index)})
	}
	waitingCount := 0
	r := NewRecovery(config, self, current, new(holderNode), func(key string, done func(error)) {
		if current.HashKey(key) == 0 {
			waitingCount++
		} else {
			done(nil)
		}
	})
	r.AddTails([]Tail{{id, []Batch{{1, string(payload)}}}})
	for range keyCount {
		r.Tick(slotCount - waitingCount)
	}

	require.Equal(t, 1, waitingCount)
	require.Empty(t, r.ListObsoleteLogs())
	require.Equal(t, []clustermap.PartlyObsoleteLog{{ID: id, Partitions: "\x02"}}, r.ListPartlyObsoleteLogs())
}

// A tail without the invalid batch would lose its writes, so the node must report nothing.
func TestInvalidBatchIsNeitherReportedNorObsolete(t *testing.T) {
	const self = 2
	id, host, random := clustermap.LogID{Owner: 1}, new(holderNode), rand.New(rand.NewPCG(1, 0))
	current := &clustermap.Map{
		Members: []clustermap.Member{{Incarnation: self}}, Logs: []clustermap.Log{{ID: id}}, Partitions: []*clustermap.Partition{{Home: self}},
	}
	valid, invalidCount := wire.Append(nil, &Entry{Key: "key", Copy: versioned.Copy{Value: "value"}}), 0
	for range 1000 {
		payload := slices.Clone(valid[:1+random.IntN(len(valid))])
		payload[random.IntN(len(payload))] = byte(random.Uint32())
		host.sent = nil
		r := NewRecovery(DefaultConfig(), self, current, host, nil)

		r.AddTails([]Tail{{id, []Batch{{1, string(valid)}, {2, string(payload)}}}})

		isValid := wire.Decode(payload, new(entrySeries)) == nil
		require.Equal(t, isValid, len(host.sent) > 0, "payload %q", payload)
		require.Empty(t, r.ListObsoleteLogs())
		if !isValid {
			invalidCount++
		}
	}
	require.Positive(t, invalidCount)
}

func TestTailIsRepeatedOnlyAfterMarker(t *testing.T) {
	const self = 2
	id, host := clustermap.LogID{Owner: 1}, new(holderNode)
	current := &clustermap.Map{
		Members: []clustermap.Member{{Incarnation: self}}, Logs: []clustermap.Log{{ID: id}}, Partitions: []*clustermap.Partition{{Home: self}},
	}
	r := NewRecovery(DefaultConfig(), self, current, host, nil)
	r.AddTails([]Tail{{Log: id}})

	for _, step := range []struct {
		consumedAt    time.Duration
		expectedCount int
	}{{0, 1}, {1, 2}, {1, 2}, {time.Hour, 3}} {
		host.now, host.consumedAt = host.now+time.Minute, step.consumedAt
		r.Tick(0)
		require.Len(t, host.sent, step.expectedCount, "%+v", step)
	}
}
