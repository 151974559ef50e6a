package clustermap

import "github.com/roamkv/roamkv/internal/model/wire"

// A write time of the change feed has the number of steps back of cluster time above its Unix
// milliseconds, so that every write after a step is later than all before it (F7).
const (
	writeTimeBits = 44
	// WriteTimeBaseStep is what a step back adds to the result of GetWriteTimeBase. It is 557 years.
	WriteTimeBaseStep int64 = 1 << writeTimeBits
)

// HasWriteTimeBase reports whether a step back of cluster time raises GetWriteTimeBase.
func (m *Map) HasWriteTimeBase() bool { return m.GetFormatVersion() >= wire.Format7 }

// GetWriteTimeBase returns what a write time adds to cluster time. Every Partition.ChangeFloor includes it.
func (m *Map) GetWriteTimeBase() int64 {
	if len(m.Partitions) == 0 {
		return 0
	}
	floor := m.Partitions[0].ChangeFloor
	return floor - ToClusterTime(floor)
}

// ToClusterTime returns the Unix milliseconds of writeTime, which may have any base.
func ToClusterTime(writeTime int64) int64 { return writeTime % WriteTimeBaseStep }
