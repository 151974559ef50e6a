package clustermap

import (
	"cmp"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// A sequence orders the ownerships of a record, and is the fencing token (O1).
//
//	+---+----------------+-------------------------------+
//	| 0 | home term (35) | counter of the partition (28) |
//	+---+----------------+-------------------------------+
const (
	// CounterBits is Settings.CounterBits of a new cluster.
	CounterBits = 28
	// WideCounterBits applies to a cluster that was created before format 6, and has no ceiling.
	WideCounterBits = 40
	sequenceBits    = 63

	// TermInterval is the time in which the ceiling of the home terms rises by one (M23).
	TermInterval = 100 * time.Millisecond
	// maxFloorTerm leaves a new cluster the terms of 13 years.
	maxFloorTerm = 1<<(sequenceBits-CounterBits) - 1<<32
)

// ceilingStart is when the ceiling was at its offset. From there the terms last until 2128.
var ceilingStart = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// HomeTermID names one term of one partition.
type HomeTermID struct {
	Partition PartitionID
	Term      uint64
}

func (s *Settings) getCounterBits() uint32 { return cmp.Or(s.CounterBits, WideCounterBits) }

// HasTermCeiling reports whether the home terms stay below a Ceiling.
func (s *Settings) HasTermCeiling() bool { return s.CounterBits != 0 }

// GetMaxCounter returns how many sequences a partition has in one home term.
func (s *Settings) GetMaxCounter() uint64 { return 1<<s.getCounterBits() - 1 }

// GetTerm returns the home term in which sequence was issued.
func (s *Settings) GetTerm(sequence uint64) uint64 { return sequence >> s.getCounterBits() }

// MakeSequence panics rather than let a token repeat or turn negative.
func (s *Settings) MakeSequence(term, counter uint64) uint64 {
	if term >= 1<<(sequenceBits-s.getCounterBits()) || counter > s.GetMaxCounter() {
		panic("clustermap: the partition has exhausted its sequences")
	}
	return term<<s.getCounterBits() | counter
}

// FindHighestHomeTerm returns 0 before the placement.
func (m *Map) FindHighestHomeTerm() (highest uint64) {
	for _, partition := range m.Partitions {
		highest = max(highest, partition.HomeTerm)
	}
	return highest
}

// Ceiling is a function of time that the home terms of a cluster never exceed (M23). A cluster that
// restores a backup inherits it. The value is its offset, which is 0 unless a token floor has raised it.
type Ceiling uint64

// GetTerm returns the highest term that may have begun by now.
func (c Ceiling) GetTerm(now time.Time) uint64 {
	return uint64(c) + uint64(max(0, now.Sub(ceilingStart))/TermInterval)
}

// RaiseTo returns the lowest ceiling that is at least c, and allows term at now.
func (c Ceiling) RaiseTo(term uint64, now time.Time) Ceiling {
	return c + Ceiling(term-min(term, c.GetTerm(now)))
}

// StartTerms sets the terms of a cluster that is created at now. Its tokens exceed tokenFloor
// and, if it awaits a backup, those of every cluster that shares the ceiling of that backup.
func (s *Settings) StartTerms(tokenFloor uint64, now time.Time) error {
	floorTerm, ceiling := tokenFloor>>CounterBits, Ceiling(0)
	if s.AwaitedBackup != "" && !s.IsStandby() {
		origin, err := ParseBackupID(s.AwaitedBackup)
		if err = cmp.Or(err, CheckTokenFloor(origin.TokenFloor)); err != nil {
			return err
		}
		floorTerm, ceiling = max(floorTerm, origin.TokenFloor>>CounterBits, origin.Ceiling.GetTerm(now)), origin.Ceiling
	}
	if floorTerm > maxFloorTerm {
		return fmt.Errorf("at %s, the time of this host, too few fencing tokens remain above those of the backup; check the clock", now.Format(time.RFC3339))
	}
	s.CounterBits, s.FirstHomeTerm, s.TermCeiling = CounterBits, floorTerm+1, ceiling.RaiseTo(floorTerm, now)
	return nil
}

// GetOpeningTerm returns the term that every partition began at a promotion (M31) or at the end of a restore (M23), or 0.
func (s *Settings) GetOpeningTerm() uint64 { return max(s.Standby.PromotedTerm, s.RestoredTerm) }

// PlanRestoredTerm returns the changes with which a restore that ends at now exceeds the tokens of every cluster
// that was restored since this one's creation, and records their term in next. It returns nil if that is impossible.
func (m *Map) PlanRestoredTerm(next *Settings, now time.Time) []PartitionChange {
	floorTerm := max(next.TermCeiling.GetTerm(now), m.FindHighestHomeTerm())
	if m.GetFormatVersion() < wire.Format7 || !next.HasTermCeiling() || !m.Partitions[0].IsPlaced() || floorTerm > maxFloorTerm {
		return nil
	}
	next.RestoredTerm, next.TermCeiling = floorTerm+1, next.TermCeiling.RaiseTo(floorTerm, now)
	return m.planCommonTerm(next.RestoredTerm)
}

func (m *Map) planCommonTerm(term uint64) (changes []PartitionChange) {
	for id, partition := range m.Partitions {
		change := PartitionChange{ID: PartitionID(id), Partition: *partition}
		change.Partition.HomeTerm, change.Partition.HomeEpoch = term, m.Epoch+1
		changes = append(changes, change)
	}
	return changes
}

// CheckTokenFloor returns an error if no new cluster can accept a backup with tokenFloor.
func CheckTokenFloor(tokenFloor uint64) error {
	if tokenFloor>>CounterBits > maxFloorTerm {
		return fmt.Errorf("the backup's token floor is %d, and the limit is %d, so a new cluster cannot continue its fencing tokens; "+
			"'roamkv restore --prefix' still writes its records to a running cluster", tokenFloor, uint64(maxFloorTerm)<<CounterBits)
	}
	return nil
}
