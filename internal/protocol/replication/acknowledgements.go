package replication

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// maxAcknowledgementsPerReply keeps a reply far below wire.MaxFrameBytes.
const maxAcknowledgementsPerReply = 512

type pendingAcknowledgement struct {
	position        uint64
	to              clustermap.Incarnation
	acknowledgement Acknowledgement
}

// acknowledgementQueue holds acknowledgements until their writes are durable,
// then sends one reply to each recipient. It reuses all of its buffers.
type acknowledgementQueue struct {
	sender Sender
	reply  WriteReply

	syncedPosition uint64
	// pending is in order of position.
	pending []pendingAcknowledgement
	// order sorts the synced prefix of pending by recipient.
	order []int32
}

// add sends acknowledgement once the store is durable up to position.
func (q *acknowledgementQueue) add(position uint64, to clustermap.Incarnation, acknowledgement Acknowledgement) {
	if position <= q.syncedPosition {
		q.reply.Acknowledgements = append(q.reply.Acknowledgements, acknowledgement)
		q.sendReply(to)
		return
	}
	q.pending = append(q.pending, pendingAcknowledgement{position, to, acknowledgement})
}

func (q *acknowledgementQueue) sendUpTo(position uint64) {
	q.syncedPosition, q.order = position, q.order[:0]
	for index := 0; index < len(q.pending) && q.pending[index].position <= position; index++ {
		q.order = append(q.order, int32(index))
	}
	slices.SortFunc(q.order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(q.pending[a].to, q.pending[b].to), cmp.Compare(a, b))
	})
	for rank, index := range q.order {
		synced := &q.pending[index]
		q.reply.Acknowledgements = append(q.reply.Acknowledgements, synced.acknowledgement)
		isLast := rank+1 == len(q.order) || q.pending[q.order[rank+1]].to != synced.to
		if isLast || len(q.reply.Acknowledgements) == maxAcknowledgementsPerReply {
			q.sendReply(synced.to)
		}
	}
	q.pending = slices.Delete(q.pending, 0, len(q.order))
}

func (q *acknowledgementQueue) sendReply(to clustermap.Incarnation) {
	q.sender.Send(to, wire.DataLane, &q.reply)
	q.reply.Acknowledgements = q.reply.Acknowledgements[:0]
}
