package clustermap

import (
	"cmp"
	"slices"
	"sort"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// LogID identifies an owner log by its owner and the epoch that listed it.
type LogID struct {
	Owner Incarnation
	Epoch uint64
}

// Compare orders logs by owner, and then by age.
func (id LogID) Compare(other LogID) int {
	return cmp.Or(cmp.Compare(id.Owner, other.Owner), cmp.Compare(id.Epoch, other.Epoch))
}

// Code implements wire.Codable.
func (id *LogID) Code(c *wire.Codec) {
	wire.Uint(c, &id.Owner)
	wire.Uint(c, &id.Epoch)
}

// Log names the nodes on which one member commits its writes (L1).
type Log struct {
	ID      LogID
	Holders []Replica
	// IsClosed tells the owner to append no more, and to empty the log (L7).
	IsClosed bool
	// ObsoletePartitions has those for which a sealed log counts as removed (L15). It is empty before format 5.
	ObsoletePartitions PartitionSet
}

// Code implements wire.Codable.
func (l *Log) Code(c *wire.Codec) {
	l.ID.Code(c)
	wire.Slice(c, &l.Holders, func(c *wire.Codec, holder *Replica) {
		holder.codeDisk(c)
		wire.Uint(c, &holder.Process)
		wire.Uint(c, &holder.EmptyIncarnation)
		if c.Version() >= 5 {
			wire.Uint(c, &holder.SyncMark)
		}
		if c.Version() >= wire.Format7 {
			wire.Bool(c, &holder.IsOverdue)
		}
	})
	wire.Bool(c, &l.IsClosed)
	if c.Version() >= 5 {
		wire.String(c, &l.ObsoletePartitions)
	}
}

// FindHolder returns the holder on the node with the given name, or nil.
func (l *Log) FindHolder(name string) *Replica {
	for index := range l.Holders {
		if l.Holders[index].Name == name {
			return &l.Holders[index]
		}
	}
	return nil
}

// LogReport is what a member tells the leader about owner logs. Each statement
// remains true however late it arrives.
type LogReport struct {
	// LogEpoch is that of the map in the member's data layers (L13).
	LogEpoch uint64
	// CanHold says that the member's disk has stored its incarnation (L8).
	CanHold bool
	// Obsolete lists the logs whose committed writes are all on the voters (L7, L12).
	Obsolete []LogID
	// Missing lists the sealed logs for which the member's disk is empty or old, and too few others are current (L8).
	Missing []LogID
	// SyncMark is the highest that the member's disk has stored for its incarnation (L8).
	SyncMark uint64
	// PartlyObsolete lists the sealed logs that Obsolete would list, but for some partitions (L15).
	PartlyObsolete []PartlyObsoleteLog
}

// Intersect keeps of LogEpoch, Obsolete and PartlyObsolete what other says too. Each describes one shard's partitions (S4).
func (r *LogReport) Intersect(other *LogReport) {
	var partlyObsolete []PartlyObsoleteLog
	for _, log := range r.PartlyObsolete {
		index := slices.IndexFunc(other.PartlyObsolete, func(otherLog PartlyObsoleteLog) bool { return otherLog.ID == log.ID })
		if index >= 0 {
			partlyObsolete = append(partlyObsolete, PartlyObsoleteLog{log.ID, log.Partitions.Intersect(other.PartlyObsolete[index].Partitions)})
		} else if slices.Contains(other.Obsolete, log.ID) {
			partlyObsolete = append(partlyObsolete, log)
		}
	}
	for _, log := range other.PartlyObsolete {
		if slices.Contains(r.Obsolete, log.ID) {
			partlyObsolete = append(partlyObsolete, log)
		}
	}
	r.LogEpoch, r.PartlyObsolete = min(r.LogEpoch, other.LogEpoch), partlyObsolete
	r.Obsolete = slices.DeleteFunc(r.Obsolete, func(id LogID) bool { return !slices.Contains(other.Obsolete, id) })
}

// PartlyObsoleteLog says that the voters of Partitions have all of their committed writes in a sealed log.
type PartlyObsoleteLog struct {
	ID         LogID
	Partitions PartitionSet
}

// Code implements wire.Codable.
func (l *PartlyObsoleteLog) Code(c *wire.Codec) {
	l.ID.Code(c)
	wire.String(c, &l.Partitions)
}

// Code implements wire.Codable.
func (r *LogReport) Code(c *wire.Codec) {
	wire.Uint(c, &r.LogEpoch)
	wire.Bool(c, &r.CanHold)
	wire.Slice(c, &r.Obsolete, wire.Struct)
	wire.Slice(c, &r.Missing, wire.Struct)
	wire.Uint(c, &r.SyncMark)
	wire.Slice(c, &r.PartlyObsolete, wire.Struct)
}

// Equal reports whether r and other say the same.
func (r *LogReport) Equal(other *LogReport) bool {
	return r.LogEpoch == other.LogEpoch && r.CanHold == other.CanHold && r.SyncMark == other.SyncMark &&
		slices.Equal(r.Obsolete, other.Obsolete) && slices.Equal(r.Missing, other.Missing) && slices.Equal(r.PartlyObsolete, other.PartlyObsolete)
}

// MayHaveLogs is false only if no member can have committed a write that the voters lack.
func (m *Map) MayHaveLogs() bool { return m.Settings.LogEpoch != 0 }

// IsSealed reports whether the owner of log has been expelled.
func (m *Map) IsSealed(log *Log) bool { return !m.IsMember(log.ID.Owner) }

// IsLogInEffect reports whether loads apply the entries that the log id has for partition (L11, L15).
func (m *Map) IsLogInEffect(id LogID, partition PartitionID) bool {
	log := m.FindLog(id)
	return log != nil && !log.ObsoletePartitions.Contains(partition)
}

// GetSet returns the holders of l as a replica set.
func (l *Log) GetSet() ReplicaSet { return ReplicaSet{Members: l.Holders} }

// ListAwaitedHolders returns the holders for lack of which log has no tail, or would have
// none once sealed, if the nodes in isStopping stopped (L8). The map shows no seal records,
// so it may name some that a restarted holder does not need.
func (m *Map) ListAwaitedHolders(log *Log, isStopping map[string]bool) []Replica {
	return slices.DeleteFunc(m.ListAwaited(log.GetSet(), isStopping), func(holder Replica) bool { return holder.DiskLost })
}

// CountBlockedLogs returns the number of sealed logs that wait for a holder.
func (m *Map) CountBlockedLogs() (blockedCount int) {
	for _, log := range m.ListSealedLogs() {
		blockedCount += min(len(m.ListAwaitedHolders(log, nil)), 1)
	}
	return blockedCount
}

// FindLog returns the log with the given id, or nil.
func (m *Map) FindLog(id LogID) *Log {
	if index := m.searchLogs(id); index < len(m.Logs) && m.Logs[index].ID == id {
		return &m.Logs[index]
	}
	return nil
}

// ListLogs returns the logs of owner, oldest first.
func (m *Map) ListLogs(owner Incarnation) []Log {
	return m.Logs[m.searchLogs(LogID{Owner: owner}):m.searchLogs(LogID{Owner: owner + 1})]
}

// ListSealedLogs returns the logs of expelled owners.
func (m *Map) ListSealedLogs() (sealed []*Log) {
	for index := range m.Logs {
		if log := &m.Logs[index]; m.IsSealed(log) {
			sealed = append(sealed, log)
		}
	}
	return sealed
}

func (m *Map) searchLogs(id LogID) int {
	return sort.Search(len(m.Logs), func(index int) bool { return m.Logs[index].ID.Compare(id) >= 0 })
}

// applyLogChanges replaces m.Logs, which the previous map shares.
func (m *Map) applyLogChanges(delta *Delta) {
	if len(delta.RemovedLogs)+len(delta.Logs) == 0 {
		return
	}
	m.Logs = slices.DeleteFunc(slices.Clone(m.Logs), func(log Log) bool { return slices.Contains(delta.RemovedLogs, log.ID) })
	for _, log := range delta.Logs {
		if existing := m.FindLog(log.ID); existing != nil {
			*existing = log
		} else {
			m.Logs = slices.Insert(m.Logs, m.searchLogs(log.ID), log)
		}
	}
}
