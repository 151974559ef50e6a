package coordinator

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// DecodedEntry is a Raft entry with its data decoded.
type DecodedEntry struct {
	index, term uint64
	messages.Command
	// confChange is nil unless the entry holds Change.
	confChange        *raftpb.ConfChange
	coordinatorChange Change
}

func decodeEntry(entry *raftpb.Entry, maxVersion uint32) (*DecodedEntry, error) {
	decoded := &DecodedEntry{index: entry.GetIndex(), term: entry.GetTerm()}
	var err error
	switch data := entry.GetData(); {
	case entry.GetType() == raftpb.EntryConfChange:
		decoded.confChange = new(raftpb.ConfChange)
		if err = proto.Unmarshal(data, decoded.confChange); err == nil {
			err = wire.DecodeVersioned(decoded.confChange.GetContext(), maxVersion, &decoded.coordinatorChange)
		}
	case entry.GetType() != raftpb.EntryNormal:
		err = fmt.Errorf("type %v is unknown", entry.GetType())
	case len(data) > 0:
		err = decoded.Decode(data, maxVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("decode Raft entry %d: %w", entry.GetIndex(), err)
	}
	return decoded, nil
}

// MustDecodeEntry decodes an entry of a log that has passed validate.
func MustDecodeEntry(entry *raftpb.Entry) *DecodedEntry {
	decoded, err := decodeEntry(entry, math.MaxUint32)
	if err != nil {
		panic("membership: validated entry does not decode: " + err.Error())
	}
	return decoded
}
