package replication

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// maxAcknowledgementsPerReply keeps a reply far below wire.MaxFrameBytes.
const maxAcknowledgementsPerReply = 512

type pendingAcknowledgement[A any] struct {
	position        uint64
	to              clustermap.Incarnation
	acknowledgement A
}

// acknowledgementQueue holds acknowledgements until their writes are durable,
// then sends one reply to each recipient. It reuses all of its buffers.
type acknowledgementQueue[A any] struct {
	sender Sender
	// batch is the list of acknowledgements in reply.
	reply wire.Message
	batch *[]A

	syncedPosition uint64
	// pending is in order of position.
	pending []pendingAcknowledgement[A]
	// order sorts the synced prefix of pending by recipient.
	order []int32
}

func newOwnerQueue(sender Sender, reply *WriteReply) acknowledgementQueue[Acknowledgement] {
	return acknowledgementQueue[Acknowledgement]{sender: sender, reply: reply, batch: &reply.Acknowledgements}
}

func newProxyQueue(sender Sender) acknowledgementQueue[ProxiedAcknowledgement] {
	reply := new(ProxiedReply)
	return acknowledgementQueue[ProxiedAcknowledgement]{sender: sender, reply: reply, batch: &reply.Acknowledgements}
}

// add sends acknowledgement once the store is durable up to position.
func (q *acknowledgementQueue[A]) add(position uint64, to clustermap.Incarnation, acknowledgement A) {
	if position <= q.syncedPosition {
		*q.batch = append(*q.batch, acknowledgement)
		q.sendReply(to)
		return
	}
	// A proxy adds its acknowledgement only when the partner's arrives.
	index := len(q.pending)
	for index > 0 && q.pending[index-1].position > position {
		index--
	}
	q.pending = slices.Insert(q.pending, index, pendingAcknowledgement[A]{position, to, acknowledgement})
}

func (q *acknowledgementQueue[A]) sendUpTo(position uint64) {
	q.syncedPosition, q.order = position, q.order[:0]
	for index := 0; index < len(q.pending) && q.pending[index].position <= position; index++ {
		q.order = append(q.order, int32(index))
	}
	slices.SortFunc(q.order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(q.pending[a].to, q.pending[b].to), cmp.Compare(a, b))
	})
	for rank, index := range q.order {
		synced := &q.pending[index]
		*q.batch = append(*q.batch, synced.acknowledgement)
		isLast := rank+1 == len(q.order) || q.pending[q.order[rank+1]].to != synced.to
		if isLast || len(*q.batch) == maxAcknowledgementsPerReply {
			q.sendReply(synced.to)
		}
	}
	q.pending = slices.Delete(q.pending, 0, len(q.order))
}

func (q *acknowledgementQueue[A]) sendReply(to clustermap.Incarnation) {
	q.sender.Send(to, wire.DataLane, q.reply)
	*q.batch = (*q.batch)[:0]
}
