package replication

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/wire"
)

// maxAcknowledgementsPerReply keeps a WriteReply far below wire.MaxFrameBytes.
const maxAcknowledgementsPerReply = 512

type pendingAcknowledgement struct {
	position uint64
	to       clustermap.Incarnation
	Acknowledgement
}

// acknowledgementQueue holds acknowledgements until their writes are durable,
// then sends one reply to each owner. It reuses all of its buffers.
type acknowledgementQueue struct {
	// pending is in order of position.
	pending []pendingAcknowledgement
	// order sorts the synced prefix of pending by recipient.
	order []int32
	reply WriteReply
}

func (q *acknowledgementQueue) add(position uint64, to clustermap.Incarnation, acknowledgement Acknowledgement) {
	q.pending = append(q.pending, pendingAcknowledgement{position: position, to: to, Acknowledgement: acknowledgement})
}

func (q *acknowledgementQueue) sendNow(to clustermap.Incarnation, acknowledgement Acknowledgement, sender Sender) {
	q.reply.Acknowledgements = append(q.reply.Acknowledgements, acknowledgement)
	q.sendReply(to, sender)
}

func (q *acknowledgementQueue) sendUpTo(position uint64, sender Sender) {
	q.order = q.order[:0]
	for index := 0; index < len(q.pending) && q.pending[index].position <= position; index++ {
		q.order = append(q.order, int32(index))
	}
	slices.SortFunc(q.order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(q.pending[a].to, q.pending[b].to), cmp.Compare(a, b))
	})
	for rank, index := range q.order {
		synced := &q.pending[index]
		q.reply.Acknowledgements = append(q.reply.Acknowledgements, synced.Acknowledgement)
		isLast := rank+1 == len(q.order) || q.pending[q.order[rank+1]].to != synced.to
		if isLast || len(q.reply.Acknowledgements) == maxAcknowledgementsPerReply {
			q.sendReply(synced.to, sender)
		}
	}
	q.pending = slices.Delete(q.pending, 0, len(q.order))
}

func (q *acknowledgementQueue) sendReply(to clustermap.Incarnation, sender Sender) {
	sender.Send(to, wire.DataLane, &q.reply)
	q.reply.Acknowledgements = q.reply.Acknowledgements[:0]
}
