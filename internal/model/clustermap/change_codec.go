package clustermap

import (
	"reflect"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// The flags of an encoded PartitionChange say which of its parts differ from the previous one's.
const (
	hasTerm = 1 << iota
	hasConfiguration
	changeFlagCount = iota
)

// changeCodec encodes each PartitionChange of one delta relative to the previous one:
//
//	+----------------------+------+-----------------------+-----------------+
//	| ID increase<<2|flags | Home | [HomeTerm, HomeEpoch] | [configuration] |
//	+----------------------+------+-----------------------+-----------------+
//
// A crash changes up to all partitions in the same way, and their new homes wait until
// even the slowest member has received that delta (O8).
type changeCodec struct {
	replicaLists
	previous PartitionChange
}

func (t *changeCodec) codeChange(c *wire.Codec, change *PartitionChange) {
	partition := &change.Partition
	if c.Version() < 4 {
		wire.Uint(c, &change.ID)
		t.codePartition(c, partition)
		return
	}
	var tag uint64
	if !c.Decoding() {
		tag = uint64(change.ID-t.previous.ID)<<changeFlagCount | findDifferences(t.previous.Partition, *partition)
	}
	if wire.Uint(c, &tag); c.Decoding() {
		*change = t.previous
		change.ID += PartitionID(tag >> changeFlagCount)
	}
	wire.Uint(c, &partition.Home)
	if tag&hasTerm != 0 {
		wire.Uint(c, &partition.HomeTerm)
		wire.Uint(c, &partition.HomeEpoch)
	}
	if tag&hasConfiguration != 0 {
		t.codeConfiguration(c, partition)
	}
	t.previous = *change
}

func findDifferences(a, b Partition) (flags uint64) {
	if a.HomeTerm != b.HomeTerm || a.HomeEpoch != b.HomeEpoch {
		flags |= hasTerm
	}
	if a.Home, a.HomeTerm, a.HomeEpoch = b.Home, b.HomeTerm, b.HomeEpoch; !reflect.DeepEqual(&a, &b) {
		flags |= hasConfiguration
	}
	return flags
}
