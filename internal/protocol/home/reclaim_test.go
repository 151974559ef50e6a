package home

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// oneKeyTail has entries for the key "logged", once it has arrived.
type oneKeyTail struct{ hasArrived bool }

func (t *oneKeyTail) AwaitsTail(clustermap.Incarnation, clustermap.PartitionID) bool {
	return !t.hasArrived
}

func (t *oneKeyTail) EncodeEntries(key string) string {
	if t.hasArrived && key == "logged" {
		return "entries"
	}
	return ""
}

type lastAnswerNetwork struct {
	lookup.Network
	answer lookup.ReclaimAnswer
}

func (n *lastAnswerNetwork) Send(_ clustermap.Incarnation, message wire.Message) {
	n.answer = *message.(*lookup.ReclaimAnswer)
}

// H27: a new owner that did not know of a logged write would never flush it, and its log would be removed (L12).
func TestReclaimNeedsTailAndListingThatShowNoChange(t *testing.T) {
	const self, former, returned = 1, 2, 3
	current := clustermap.New(clustermap.Settings{PartitionCount: 1, FirstHomeTerm: 1, FormatVersion: wire.Version})
	current.Members = []clustermap.Member{{Incarnation: self}, {Incarnation: returned}}
	current.Partitions[0] = &clustermap.Partition{Home: self, HomeTerm: 1}
	network, tail := new(lastAnswerNetwork), new(oneKeyTail)
	h := New(Config{}, self, network, tail, 0)
	h.InstallMap(current, []clustermap.PartitionID{0}, 0)
	d, message := h.directories[0], &lookup.Reclaim{Term: 1, Former: former}
	for _, key := range []string{"logged", "queued", "granted again", "unchanged"} {
		sequence := h.allocateSequence(d)
		d.listings.put(key, listing{owner: former, sequence: sequence})
		message.Claims = append(message.Claims, lookup.Claim{Key: key, Sequence: sequence})
	}
	h.getQueue(d, "queued")
	d.listings.put("granted again", listing{owner: former, sequence: h.allocateSequence(d)})

	h.Receive(returned, message, 0)
	require.Equal(t, lookup.ReclaimAnswer{IsTooEarly: true}, network.answer)

	tail.hasArrived = true
	h.Receive(returned, message, 0)
	require.Equal(t, []uint64{0, 0, 0, current.Settings.MakeSequence(1, 6)}, network.answer.Sequences)

	h.Receive(returned, message, 0)
	require.Equal(t, []uint64{0, 0, 0, 0}, network.answer.Sequences, "a duplicate grants nothing")
}
