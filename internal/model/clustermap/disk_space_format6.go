package clustermap

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// A cluster that v0.5.0 has filled must recover before its format rises, which an absent node can prevent. So format 6 carries
// a member's DiskSpace in high bits of its MaxFormatVersion. That release only takes the minimum of those, which includes its own.
const diskSpaceShift = 30

// SharesDiskSpace reports whether the members report their DiskSpace, and the leader and the owners act on it (R27).
func (m *Map) SharesDiskSpace() bool {
	ignoresLevel := func(member Member) bool { return member.MaxFormatVersion < wire.Format7 }
	return m.GetFormatVersion() >= wire.Format7 || m.HasReplicaSets() && !slices.ContainsFunc(m.Members, ignoresLevel)
}

func (m *Member) codeMaxFormatVersion(c *wire.Codec) {
	if c.Version() != replicaSetsFormatVersion {
		wire.Uint(c, &m.MaxFormatVersion)
		return
	}
	combined := m.MaxFormatVersion | uint32(m.DiskSpace)<<diskSpaceShift
	if wire.Uint(c, &combined); c.Decoding() {
		m.MaxFormatVersion, m.DiskSpace = combined&(1<<diskSpaceShift-1), DiskSpace(combined>>diskSpaceShift)
	}
}
