package clientapi

import (
	"math"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// MaxRequestIDBytes is the size limit of a request id.
const MaxRequestIDBytes = 128

// MaxPrefetchKeys is the number of keys that one prefetch loads.
const MaxPrefetchKeys = 32

// MaxDuration stands for any longer timeout or period, so that adding a few to
// a clock reading cannot overflow.
const MaxDuration = 10 * 365 * 24 * time.Hour

// InvalidToken is never current. With it, a request only retrieves the first results of its id.
const InvalidToken = math.MaxUint64

// Action says how a request is routed.
type Action uint8

// The actions.
const (
	// Execute runs on a record, wherever it is.
	Execute Action = iota
	// Acquire moves a record to this node.
	Acquire
	// Release ends a token, on whichever node its record is.
	Release
	// Locate asks the home for a record's owner.
	Locate
)

// Turn lets a read-modify-write cycle exclude competitors, so that it does not
// starve. Turns only prevent conflicts: the write must still check the revision.
type Turn uint8

// The phases of a turn.
const (
	NoTurn Turn = iota
	// BeginTurn waits for earlier turns, then holds back other requests for the
	// record until EndTurn or a timeout.
	BeginTurn
	// EndTurn runs ahead of the requests that its turn holds back. It may have
	// no operations.
	EndTurn
)

// Location describes where a record is.
type Location struct {
	Partition clustermap.PartitionID
	Home      clustermap.Incarnation
	// Owner and Sequence are 0 if the record has no owner.
	Owner    clustermap.Incarnation
	Sequence uint64
	// Token is that of the owner's current handle, or 0.
	Token uint64
	// LiveToken is the owner's token that has not ended, even without a current handle.
	LiveToken uint64
	// AcquiredAt is when that handle was acquired, in Unix seconds.
	AcquiredAt uint32
	// RecordBytes is the size that counts towards the record limit.
	RecordBytes int
}
