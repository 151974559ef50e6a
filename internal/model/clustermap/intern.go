package clustermap

import "github.com/roamkv/roamkv/internal/model/wire"

// interner makes equal partitions, and equal lists of voters, share their memory.
// Every write reads its partition on the owner and on each voter. The few
// distinct values stay in the processor's cache, where thousands of copies do
// not. See journal/redis-front-end.md.
type interner struct {
	// Both maps are keyed by the encoding of a Partition.
	partitions map[string]*Partition
	voterLists map[string][]Replica
	buffer     []byte
}

func newInterner() *interner {
	return &interner{partitions: map[string]*Partition{}, voterLists: map[string][]Replica{}}
}

// internPartition returns a copy of partition, or an equal one that it returned before.
func (n *interner) internPartition(partition *Partition) *Partition {
	n.buffer = wire.Append(n.buffer[:0], partition)
	interned := n.partitions[string(n.buffer)]
	if interned == nil {
		interned = new(*partition)
		n.partitions[string(n.buffer)] = interned
		interned.Voters = n.internVoters(partition.Voters)
	}
	return interned
}

func (n *interner) internVoters(voters []Replica) []Replica {
	n.buffer = wire.Append(n.buffer[:0], &Partition{Voters: voters})
	if interned, found := n.voterLists[string(n.buffer)]; found {
		return interned
	}
	n.voterLists[string(n.buffer)] = voters
	return voters
}
