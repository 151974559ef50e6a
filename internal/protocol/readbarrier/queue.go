package readbarrier

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Confirmation is the request of one record's pipeline.
type Confirmation struct {
	Key    string
	ID     uint64
	Ticket Ticket
}

// Queue has the confirmations that one shard awaits. It keeps them by partition,
// so that those of a blocked partition cost the others one comparison. The zero value is empty.
type Queue struct {
	// partitions has the lists that are not empty, and byPartition all.
	partitions  []*partitionList
	byPartition map[clustermap.PartitionID]*partitionList
}

type partitionList struct {
	partition     clustermap.PartitionID
	confirmations []Confirmation
}

// IsEmpty reports whether no confirmation waits.
func (q *Queue) IsEmpty() bool { return len(q.partitions) == 0 }

// AddConfirmation takes one whose ticket is not below those of the earlier ones.
func (q *Queue) AddConfirmation(partition clustermap.PartitionID, added Confirmation) {
	list := q.byPartition[partition]
	if list == nil {
		if list = (&partitionList{partition: partition}); q.byPartition == nil {
			q.byPartition = map[clustermap.PartitionID]*partitionList{}
		}
		q.byPartition[partition] = list
	}
	if len(list.confirmations) == 0 {
		q.partitions = append(q.partitions, list)
	}
	list.confirmations = append(list.confirmations, added)
}

// TakeConfirmed moves the confirmations whose tickets quorums has confirmed to the end of taken.
func (q *Queue) TakeConfirmed(taken []Confirmation, quorums *Quorums) []Confirmation {
	q.partitions = slices.DeleteFunc(q.partitions, func(list *partitionList) bool {
		count := 0
		for count < len(list.confirmations) && quorums.IsConfirmed(list.partition, list.confirmations[count].Ticket) {
			count++
		}
		if count > 0 {
			taken, list.confirmations = append(taken, list.confirmations[:count]...), slices.Delete(list.confirmations, 0, count)
		}
		return len(list.confirmations) == 0
	})
	return taken
}

// RepeatRequests calls barrier.RequestTicket for each partition that has confirmations.
func (q *Queue) RepeatRequests(barrier *Barrier) {
	for _, list := range q.partitions {
		barrier.RequestTicket(list.partition, list.confirmations[len(list.confirmations)-1].Ticket)
	}
}
