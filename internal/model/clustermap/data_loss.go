package clustermap

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// DataLoss says which acknowledged writes declarations of lost disks may lose, or may have lost (M22).
type DataLoss struct {
	Partitions PartitionSet
	LogCount   uint32
	// HasCoordinatorLog means that the latest changes of the map are affected, and so the writes that depend on them.
	HasCoordinatorLog bool
	// Epoch is that of the map that recorded the latest loss, at the cluster time Time in Unix milliseconds, or 0.
	Epoch uint64
	Time  int64
}

// Code implements wire.Codable.
func (d *DataLoss) Code(c *wire.Codec) {
	wire.String(c, &d.Partitions)
	wire.Uint(c, &d.LogCount)
	wire.Bool(c, &d.HasCoordinatorLog)
	wire.Uint(c, &d.Epoch)
	wire.Int(c, &d.Time)
}

// RecordsDataLoss reports whether the format has Settings.DataLoss.
func (m *Map) RecordsDataLoss() bool { return m.GetFormatVersion() >= 6 }

// IsZero reports whether no write is affected.
func (d DataLoss) IsZero() bool { return d.Partitions == "" && d.LogCount == 0 && !d.HasCoordinatorLog }

// CountPartitions returns the size of Partitions.
func (d DataLoss) CountPartitions() (partitionCount int) {
	for _, element := range []byte(d.Partitions) {
		partitionCount += bits.OnesCount8(element)
	}
	return partitionCount
}

// Add returns d together with what other affects.
func (d DataLoss) Add(other DataLoss) DataLoss {
	d.Partitions, d.LogCount = d.Partitions.Union(other.Partitions), d.LogCount+other.LogCount
	d.HasCoordinatorLog = d.HasCoordinatorLog || other.HasCoordinatorLog
	return d
}

// String names what is affected, as the object of "lose".
func (d DataLoss) String() string {
	var parts []string
	if d.Partitions != "" || d.LogCount > 0 {
		parts = append(parts, fmt.Sprintf("acknowledged writes of %d partitions and %d owner logs", d.CountPartitions(), d.LogCount))
	}
	if d.HasCoordinatorLog {
		parts = append(parts, "the coordinators' latest changes of the map, and with them acknowledged writes of any partition")
	}
	return strings.Join(parts, ", and ")
}

// AssessDeclaration returns what has at least the risk minRisk if the disks of the named nodes are declared lost.
func (m *Map) AssessDeclaration(names []string, minRisk LossRisk) (loss DataLoss) {
	loss.Partitions = MakeComplementSet(len(m.Partitions), func(yield func(PartitionID) bool) {
		for id, partition := range m.Partitions {
			if (!partition.IsPlaced() || m.AssessLoss(partition, names) < minRisk) && !yield(PartitionID(id)) {
				return
			}
		}
	})
	for index := range m.Logs {
		if m.AssessSetLoss(m.Logs[index].GetSet(), names) >= minRisk {
			loss.LogCount++
		}
	}
	return loss
}

// GetLossEpoch returns the epoch of the last map from which on acknowledged writes may be missing, or 0 (M22).
// It never falls, and an operator's acknowledgement leaves it. Format 6 also raises it when cluster time is stepped back.
func (m *Map) GetLossEpoch() uint64 {
	if m.Settings.FeedResetEpoch == m.Settings.LosslessResetEpoch {
		return m.Settings.EarlierLossEpoch
	}
	return m.Settings.FeedResetEpoch
}

// TrackFormat5Loss returns the loss that a node has seen declared, but no map has recorded, once it installs m after previous.
// known is the last result. previous may be nil.
func (m *Map) TrackFormat5Loss(previous *Map, known DataLoss) DataLoss {
	switch {
	case m.GetLossEpoch() != 0:
		return DataLoss{}
	case previous == nil || m.RecordsDataLoss():
		return known
	}
	var names []string
	addDeclared := func(replicas, earlier []Replica) {
		for _, replica := range replicas {
			if replica.DiskLost && !slices.Contains(names, replica.Name) && slices.ContainsFunc(earlier, func(other Replica) bool { return other.Name == replica.Name && !other.DiskLost }) {
				names = append(names, replica.Name)
			}
		}
	}
	for id, partition := range m.Partitions {
		addDeclared(partition.Voters, previous.Partitions[id].Voters)
	}
	for _, log := range previous.Logs {
		if revised := m.FindLog(log.ID); revised != nil {
			addDeclared(revised.Holders, log.Holders)
		}
	}
	if names == nil {
		return known
	}
	return known.Add(previous.AssessDeclaration(names, LossIfDiskIsOld))
}
