package clustermap

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// replicaLists numbers the distinct lists of replicas in one map or delta. Thousands
// of partitions share a few, so only the first use of each is encoded in full.
type replicaLists struct {
	lists [][]Replica
	// indexes groups the lists by a hash of their incarnations.
	indexes map[Incarnation][]int
}

// findOrAdd returns the index of list.
func (t *replicaLists) findOrAdd(list []Replica) int {
	const multiplier = 1<<21 + 1
	var hash Incarnation
	for index := range list {
		hash = hash*multiplier + list[index].Incarnation
	}
	for _, index := range t.indexes[hash] {
		if slices.Equal(t.lists[index], list) {
			return index
		}
	}
	if t.indexes == nil {
		t.indexes = map[Incarnation][]int{}
	}
	t.indexes[hash], t.lists = append(t.indexes[hash], len(t.lists)), append(t.lists, slices.Clip(list))
	return len(t.lists) - 1
}

// codeList visits the index of a list, and then its replicas if that index is new.
func (t *replicaLists) codeList(c *wire.Codec, list *[]Replica) {
	if c.Version() < 3 {
		wire.Slice(c, list, wire.Struct)
		return
	}
	var index uint64
	knownCount := uint64(len(t.lists))
	if !c.Decoding() {
		index = uint64(t.findOrAdd(*list))
	}
	switch wire.Uint(c, &index); {
	case index > knownCount:
		c.Fail("replica list has index %d, expected at most %d", index, knownCount)
	case index == knownCount:
		if wire.Slice(c, list, wire.Struct); c.Decoding() {
			t.lists = append(t.lists, *list)
		}
	case c.Decoding():
		*list = t.lists[index]
	}
}

func (t *replicaLists) codePartition(c *wire.Codec, p *Partition) {
	wire.Uint(c, &p.Home)
	wire.Uint(c, &p.HomeTerm)
	wire.Uint(c, &p.HomeEpoch)
	t.codeConfiguration(c, p)
}

func (t *replicaLists) codeConfiguration(c *wire.Codec, p *Partition) {
	wire.Uint(c, &p.ConfigNumber)
	t.codeList(c, &p.Voters)
	t.codeList(c, &p.Next)
	wire.Slice(c, &p.RecoverySources, wire.Uint)
	wire.Uint(c, &p.CopiedConfigNumber)
	if c.Version() >= 3 {
		wire.Slice(c, &p.BlockingSources, wire.Uint)
	}
	if c.Version() >= 4 {
		wire.Int(c, &p.PurgeCutoff)
	}
	if c.Version() >= replicaSetsFormatVersion {
		wire.Bool(c, &p.HasSets)
		wire.Slice(c, &p.ClosedSets, func(c *wire.Codec, set *ReplicaSet) {
			t.codeList(c, &set.Members)
			wire.Bool(c, &set.IsMajority)
		})
		wire.Bool(c, &p.IsCopying)
		wire.Bool(c, &p.IsNew)
		wire.Uint(c, &p.PurgedConfigNumber)
		wire.Int(c, &p.ChangeFloor)
	}
	if c.Version() >= wire.Format7 {
		wire.Uint(c, &p.LossEpoch)
		wire.Uint(c, &p.LossNumber)
	}
}
