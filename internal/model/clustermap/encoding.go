package clustermap

import "github.com/roamkv/roamkv/internal/model/wire"

// Code implements wire.Codable.
func (s *Settings) Code(c *wire.Codec) {
	wire.String(c, &s.ClusterID)
	wire.Uint(c, &s.PartitionCount)
	wire.Uint(c, &s.InitialNodeCount)
	if c.Version() < 3 {
		s.decodeFormat2Options(c)
		return
	}
	wire.Bool(c, &s.MemoryDurability)
	wire.Uint(c, &s.NodesPerVoter)
	wire.String(c, &s.AwaitedBackup)
	wire.Uint(c, &s.FirstHomeTerm)
	wire.Uint(c, &s.FormatVersion)
	s.Configured.Code(c)
	s.Inherited.Code(c)
	wire.Uint(c, &s.ConfiguredEpoch)
	wire.Int(c, &s.FormerLeaseDuration)
	if c.Version() >= 4 {
		wire.Uint(c, &s.LogEpoch)
	}
	if c.Version() >= 5 {
		wire.Uint(c, &s.CreationID)
		wire.Int(c, &s.RestoredAt)
		wire.Uint(c, &s.PeakMemberCount)
		s.AbsentZones.Code(c)
		wire.Uint(c, &s.RepairStep)
	}
	if c.Version() >= 6 {
		wire.Uint(c, &s.CounterBits)
		wire.Uint(c, &s.TermCeiling)
		s.DataLoss.Code(c)
		wire.Uint(c, &s.FeedResetEpoch)
		s.Standby.Code(c)
	}
	if c.Version() >= wire.Format7 {
		wire.Uint(c, &s.RestoreID)
		wire.Uint(c, &s.RestoredTerm)
		wire.Uint(c, &s.LosslessResetEpoch)
		wire.Uint(c, &s.EarlierLossEpoch)
		wire.Uint(c, &s.LeaderlessEpoch)
		wire.Uint(c, &s.MinVoterCount)
	}
}

// decodeFormat2Options begins with one integer, which has MemoryDurability in bit 0,
// NodesPerVoter in bits 1 to 32, and in bit 33 whether AwaitedBackup follows.
func (s *Settings) decodeFormat2Options(c *wire.Codec) {
	var options uint64
	wire.Uint(c, &options)
	s.MemoryDurability, s.NodesPerVoter = options&1 == 1, uint32(options>>1)
	if options&(1<<33) != 0 {
		wire.String(c, &s.AwaitedBackup)
	}
	wire.Uint(c, &s.FirstHomeTerm)
}

// Code implements wire.Codable.
func (m *Member) Code(c *wire.Codec) {
	wire.Uint(c, &m.Incarnation)
	wire.String(c, &m.Name)
	wire.String(c, &m.Zone)
	wire.String(c, &m.Address)
	wire.Uint(c, &m.JoinEpoch)
	wire.Bool(c, &m.Draining)
	if c.Version() >= 3 {
		m.codeMaxFormatVersion(c)
		wire.Uint(c, &m.Demotion)
		wire.Bool(c, &m.Decommissioning)
	}
	if c.Version() >= 4 {
		wire.Uint(c, &m.Process)
	}
	if c.Version() >= replicaSetsFormatVersion {
		wire.Uint(c, &m.DiskEpoch)
	}
	if c.Version() >= 6 {
		wire.Bool(c, &m.Ephemeral)
	}
	if c.Version() >= wire.Format7 {
		wire.Uint(c, &m.DiskSpace)
	}
}

// Code implements wire.Codable for a replica of a partition.
func (s *Replica) Code(c *wire.Codec) {
	if s.codeDisk(c); c.Version() >= replicaSetsFormatVersion {
		wire.Uint(c, &s.Process)
		wire.Uint(c, &s.EmptyIncarnation)
		wire.Bool(c, &s.IsDiscontinued)
		wire.Uint(c, &s.SyncMark)
		wire.Uint(c, &s.ReportedEpoch)
	}
	if c.Version() >= wire.Format7 {
		wire.Uint(c, &s.LossRole)
		wire.Bool(c, &s.IsOverdue)
	}
}

// codeDisk visits the fields that partitions and logs have in every format.
func (s *Replica) codeDisk(c *wire.Codec) {
	wire.Uint(c, &s.Incarnation)
	wire.String(c, &s.Name)
	wire.String(c, &s.Zone)
	wire.Bool(c, &s.DiskLost)
}

// Code implements wire.Codable.
func (m *Map) Code(c *wire.Codec) {
	m.Settings.Code(c)
	wire.Uint(c, &m.Epoch)
	wire.Uint(c, &m.LastIncarnation)
	wire.Slice(c, &m.Members, wire.Struct)
	var lists replicaLists
	decoded := newInterner()
	wire.Slice(c, &m.Partitions, func(c *wire.Codec, partition **Partition) {
		if !c.Decoding() {
			lists.codePartition(c, *partition)
			return
		}
		var fields Partition
		lists.codePartition(c, &fields)
		*partition = decoded.internPartition(&fields)
	})
	if c.Version() >= 4 {
		wire.Slice(c, &m.Logs, wire.Struct)
	}
	if len(m.Partitions) == 0 || len(m.Partitions) != int(m.Settings.PartitionCount) {
		c.Fail("map has %d partitions, expected %d", len(m.Partitions), m.Settings.PartitionCount)
	}
}

// Code implements wire.Codable.
func (d *Delta) Code(c *wire.Codec) {
	wire.Uint(c, &d.BaseEpoch)
	wire.Slice(c, &d.Removed, wire.Uint)
	wire.Slice(c, &d.Members, wire.Struct)
	wire.Slice(c, &d.Partitions, new(changeCodec).codeChange)
	if c.Version() >= 3 {
		wire.Optional(c, &d.Settings)
	}
	if c.Version() >= 4 {
		wire.Slice(c, &d.Logs, wire.Struct)
		wire.Slice(c, &d.RemovedLogs, wire.Struct)
	}
}
