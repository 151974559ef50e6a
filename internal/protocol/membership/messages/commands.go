package messages

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// commandKind selects the body of a command. Its values are stored.
type commandKind uint8

// The kinds of commands.
const (
	noCommand         commandKind = iota // Raft's empty entry, or a change of coordinators
	CheckpointCommand                    // no body (M6)
	MapCommand                           // MapChange
	TimeCommand                          // Commit (T6)
)

// Command is the data of a normal Raft entry.
type Command struct {
	Kind      commandKind
	MapChange MapChange
	Commit    clustertime.Commit
}

// Code implements wire.Codable.
func (o *Command) Code(c *wire.Codec) {
	switch wire.Uint(c, &o.Kind); o.Kind {
	case CheckpointCommand:
	case MapCommand:
		o.MapChange.Code(c)
	case TimeCommand:
		wire.Int(c, &o.Commit.Time)
		o.Commit.CodeClocks(c)
	default:
		c.Fail("command kind %d is unknown", o.Kind)
	}
}

// Decode also refuses the command that raises the cluster's format above maxVersion.
func (o *Command) Decode(encoded []byte, maxVersion uint32) error {
	err := wire.DecodeVersioned(encoded, maxVersion, o)
	if settings := o.MapChange.Delta.Settings; err == nil && settings != nil {
		return wire.CheckVersion(settings.FormatVersion, maxVersion)
	}
	return err
}

// MapChange is one epoch's change of the map.
type MapChange struct {
	Delta clustermap.Delta
	// Reasons has one element for each of Delta.Removed.
	Reasons []clustermap.Reason
	// Tokens has one element for each of Delta.Members: the join token of a new
	// member, or 0.
	Tokens []uint64
}

// Code implements wire.Codable.
func (m *MapChange) Code(c *wire.Codec) {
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
