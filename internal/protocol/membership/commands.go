package membership

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// commandKind selects the body of a command. Its values are stored.
type commandKind uint8

const (
	noCommand         commandKind = iota // Raft's empty entry, or a change of coordinators
	checkpointCommand                    // no body (M6)
	mapCommand                           // MapChange
	timeCommand                          // Commit (T6)
)

// command is the data of a normal Raft entry.
type command struct {
	Kind      commandKind
	MapChange mapChange
	Commit    clustertime.Commit
}

func (o *command) Code(c *wire.Codec) {
	switch wire.Uint(c, &o.Kind); o.Kind {
	case checkpointCommand:
	case mapCommand:
		o.MapChange.Code(c)
	case timeCommand:
		wire.Int(c, &o.Commit.Time)
		o.Commit.CodeClocks(c)
	default:
		c.Fail("command kind %d is unknown", o.Kind)
	}
}

// decode also refuses the command that raises the cluster's format above maxVersion.
func (o *command) decode(encoded []byte, maxVersion uint32) error {
	err := wire.DecodeVersioned(encoded, maxVersion, o)
	if settings := o.MapChange.Delta.Settings; err == nil && settings != nil {
		return wire.CheckVersion(settings.FormatVersion, maxVersion)
	}
	return err
}

// mapChange is one epoch's change of the map.
type mapChange struct {
	Delta clustermap.Delta
	// Reasons has one element for each of Delta.Removed.
	Reasons []clustermap.Reason
	// Tokens has one element for each of Delta.Members: the join token of a new
	// member, or 0.
	Tokens []uint64
}

func (m *mapChange) Code(c *wire.Codec) {
	m.Delta.Code(c)
	wire.Slice(c, &m.Reasons, wire.Uint)
	wire.Slice(c, &m.Tokens, wire.Uint)
	if c.Version() == wire.UnprefixedVersion && c.HasInput() {
		wire.Bool(c, &m.Delta.EndsRestore)
	}
	if len(m.Reasons) != len(m.Delta.Removed) || len(m.Tokens) != len(m.Delta.Members) {
		c.Fail("map change has %d reasons for %d removals and %d tokens for %d members",
			len(m.Reasons), len(m.Delta.Removed), len(m.Tokens), len(m.Delta.Members))
	}
}

// decodedEntry is a Raft entry with its data decoded.
type decodedEntry struct {
	index, term uint64
	command
	// confChange is nil unless the entry holds coordinatorChange.
	confChange        *raftpb.ConfChange
	coordinatorChange coordinatorChange
}

func decodeEntry(entry *raftpb.Entry, maxVersion uint32) (*decodedEntry, error) {
	decoded := &decodedEntry{index: entry.GetIndex(), term: entry.GetTerm()}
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
		err = decoded.decode(data, maxVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("decode Raft entry %d: %w", entry.GetIndex(), err)
	}
	return decoded, nil
}

// mustDecodeEntry decodes an entry of a log that has passed validate.
func mustDecodeEntry(entry *raftpb.Entry) *decodedEntry {
	decoded, err := decodeEntry(entry, math.MaxUint32)
	if err != nil {
		panic("membership: validated entry does not decode: " + err.Error())
	}
	return decoded
}

// propose encodes proposed in the cluster's format. Raft drops proposals during a
// leadership transfer, so the caller decides again on a later tick.
func (d *leader) propose(proposed *command) {
	_ = d.coordinator.node.Propose(wire.EncodeVersioned(d.getMap().GetFormatVersion(), proposed))
}
