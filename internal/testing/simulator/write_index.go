package simulator

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// writeIndex has the key and the version of each write that was sent with an id (R1).
type writeIndex map[ownedWriteID]replication.KeyVersion

type ownedWriteID struct {
	owner clustermap.Incarnation
	id    replication.WriteID
}

// namedAcknowledgement has the key and the version of its write in every format.
type namedAcknowledgement struct {
	replication.Acknowledgement
	replication.KeyVersion
}

// add returns false if owner has used the id of write for another key or version.
func (x writeIndex) add(owner clustermap.Incarnation, write *replication.WriteRequest) bool {
	if write.ID.Serial == 0 {
		return true
	}
	id, written := ownedWriteID{owner, write.ID}, replication.KeyVersion{Key: write.Key, Version: write.Copy.Version}
	storeIfAbsent(x, id, written)
	return x[id] == written
}

func (x writeIndex) resolve(owner clustermap.Incarnation, acknowledgement replication.Acknowledgement) namedAcknowledgement {
	if acknowledgement.Written != nil {
		return namedAcknowledgement{acknowledgement, *acknowledgement.Written}
	}
	return namedAcknowledgement{acknowledgement, x[ownedWriteID{owner, acknowledgement.ID}]}
}
