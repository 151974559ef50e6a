package member

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// With three coordinators, a change of the map may be on only two disks. So each disk that stores
// writes under that map also stores its position, which refutes a log that lacks the change (M29).

// storedPosition is the latest position in the Log.
type storedPosition struct {
	// appended is ahead of synced while its write is in progress.
	appended, synced messages.Position
}

// GetLatestPosition returns what this node shows to the coordinators.
func (m *Member) GetLatestPosition() messages.Position {
	if installed := m.maps.position; installed.Index > m.position.appended.Index {
		return installed
	}
	return m.position.appended
}

// postponeUpdate reports whether update must wait until its position is durable. It then handles update again.
func (m *Member) postponeUpdate(fromAddress string, update *messages.MapUpdate, next *clustermap.Map) bool {
	if update.Position.Index <= m.position.synced.Index || !acknowledgesWrites(next, m.Config.Name) {
		return false
	}
	if update.Position.Index > m.position.appended.Index {
		m.position.appended = update.Position
		m.appendEncodedRecord(m.encodePosition())
		m.RunAfterSync(func() {
			m.position.synced = update.Position
			m.installUpdate(fromAddress, update)
		})
	}
	return true
}

func (m *Member) encodePosition() []byte {
	return EncodeRecord(messages.PositionFormatVersion, PositionRecord, &m.position.appended)
}

// acknowledgesWrites reports whether the named node is a voter in current, or holds the log of a member. Any other
// node installs the map at once, so a hung disk does not keep it from the map that replaces it in its sets.
func acknowledgesWrites(current *clustermap.Map, name string) bool {
	isNamed := func(replica clustermap.Replica) bool { return replica.Name == name }
	return slices.ContainsFunc(current.Partitions, func(partition *clustermap.Partition) bool {
		return slices.ContainsFunc(partition.Voters, isNamed)
	}) || slices.ContainsFunc(current.Logs, func(log clustermap.Log) bool {
		return current.IsMember(log.ID.Owner) && slices.ContainsFunc(log.Holders, isNamed)
	})
}

// InstallSnapshot installs the map of a Raft snapshot that the Log is storing. If the map has a position, that waits for the write.
func (m *Member) InstallSnapshot(full *clustermap.Map, position messages.Position) {
	if position.Index == 0 {
		m.InstallFullMap(full, position)
	} else {
		m.RunAfterSync(func() { m.InstallFullMap(full, position) })
	}
}
