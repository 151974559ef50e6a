package clustermap

import "github.com/roamkv/roamkv/internal/model/wire"

// interner makes equal partitions, and equal lists of replicas, share their memory.
// Every write reads its partition on the owner and on each voter. The few
// distinct values stay in the processor's cache, where thousands of copies do
// not. See journal/design/redis-front-end.md.
type interner struct {
	lists replicaLists
	// partitions is keyed by their encodings.
	partitions map[string]*Partition
	candidate  Partition
	buffer     []byte
}

func newInterner() *interner { return &interner{partitions: map[string]*Partition{}} }

// Code implements wire.Codable for the candidate.
func (n *interner) Code(c *wire.Codec) { n.lists.codePartition(c, &n.candidate) }

// internPartition returns a copy of partition, or an equal one that it returned before.
func (n *interner) internPartition(partition *Partition) *Partition {
	n.candidate = *partition
	n.candidate.Voters, n.candidate.Next = n.internList(partition.Voters), n.internList(partition.Next)
	n.candidate.ClosedSets = nil
	for _, set := range partition.ClosedSets {
		n.candidate.ClosedSets = append(n.candidate.ClosedSets, ReplicaSet{n.internList(set.Members), set.IsMajority})
	}
	n.buffer = wire.Append(n.buffer[:0], n)
	interned := n.partitions[string(n.buffer)]
	if interned == nil {
		interned = new(n.candidate)
		n.partitions[string(n.buffer)] = interned
	}
	return interned
}

func (n *interner) internList(list []Replica) []Replica {
	index := n.lists.findOrAdd(list)
	return n.lists.lists[index]
}
