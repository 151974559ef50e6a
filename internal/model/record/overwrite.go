package record

import (
	"cmp"
	"encoding/binary"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file has the operations that overwrite a record with a state from a backup or from another cluster (Q5, Q6).

// Stamp orders the overwrites of one record. The zero Stamp precedes all others.
type Stamp struct {
	// Epoch rises with each restore, repair or full copy.
	Epoch int64
	// Version is that of the state in its source.
	Version versioned.Version
}

// Compare returns -1, 0 or +1 as s is lower than, equal to or higher than other.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), s.Version.Compare(other.Version))
}

// Code implements wire.Codable.
func (s *Stamp) Code(c *wire.Codec) {
	wire.Int(c, &s.Epoch)
	s.Version.Code(c)
}

// RequireNewerStamp must be the first operation of its step. The record's owner runs that step only if stamp exceeds
// the record's, and then stores stamp. createdAt is a cluster time at or before which the step's state was read.
// It fails with ErrSuperseded, and Found if the stamps are equal, or with ErrOutdated.
func RequireNewerStamp(stamp Stamp, createdAt int64) Operation {
	return Operation{Kind: KindRequireNewerStamp, Number: stamp.Epoch, SecondNumber: createdAt, Expected: string(appendVersion(nil, stamp.Version))}
}

// WithRestoreID returns o, a RequireNewerStamp, for the cluster whose settings have restoreID instead of 0.
// In any other it fails with ErrOutdated and Found.
func (o Operation) WithRestoreID(restoreID uint64) Operation {
	if restoreID != 0 {
		o.Name = string(binary.LittleEndian.AppendUint64(nil, restoreID))
	}
	return o
}

// GetRestoreID returns the parameter of WithRestoreID.
func (o *Operation) GetRestoreID() uint64 {
	var encoded [8]byte
	copy(encoded[:], o.Name)
	return binary.LittleEndian.Uint64(encoded[:])
}

// GetStamp returns the parameters of a RequireNewerStamp, or false for any other operation.
func (o *Operation) GetStamp() (stamp Stamp, createdAt int64, found bool) {
	if o.Kind != KindRequireNewerStamp || len(o.Expected) != versionBytes {
		return Stamp{}, 0, false
	}
	return Stamp{o.Number, readVersion(o.Expected)}, o.SecondNumber, true
}

// Repair replaces the contents and their expiry with those of source, or deletes them if source has none. The record keeps
// its locks, the idle timeout of its session, and its queue if that has the same entries. It returns Applied and Found.
func Repair(source Record) Operation { return Operation{Kind: KindRepair, Value: string(source)} }

// RepairExceptQueue is a Repair after which a hash has the queue that it had before.
func RepairExceptQueue(source Record) Operation {
	return Operation{Kind: KindRepair, Value: string(source), Number: 1}
}

func (e *editor) repair(operation *Operation) Result {
	if err := Record(operation.Value).Validate(); err != nil {
		return newFailure(FailureInvalidOperation, "%v", err)
	}
	source, result := Record(operation.Value).decode(), Result{Found: e.exists()}
	hasSameEntries := source.queue.exists == e.queue.exists && source.queue.entries == e.queue.entries
	if source.contentType == TypeHash && (hasSameEntries || operation.Number != 0) {
		source.queue = e.queue
	} else {
		source.queue = e.continueQueue(source.queue)
	}
	switch {
	case source.contentType == TypeNone, source.contentType == TypeHash && source.contents == "" && !source.queue.exists:
		return e.delete(new(Delete()))
	case e.isTooLarge(source.measureContents()):
		return e.newSizeFailure(uint64(source.measureContents()))
	}
	e.contentType, e.contents, e.queue, e.expiresAt = source.contentType, source.contents, source.queue, source.expiresAt
	switch {
	case e.context.HasSession && e.idleTimeout != 0:
	case e.context.HasSession && e.context.Suspension.hasTimeout():
		// A suspended timeout would end with its token, unless the session continues (Q1).
		e.idleTimeout, e.idleExpiresAt = e.context.Suspension.Timeout, 0
	default:
		e.idleTimeout, e.idleExpiresAt = source.idleTimeout, source.idleExpiresAt
	}
	e.expire(&e.context)
	e.commit(e.contents)
	return result
}

// continueQueue returns restored with the id and the sequence numbers under which it replaces the record's queue (Q2).
func (e *editor) continueQueue(restored Queue) Queue {
	previous := e.queue
	if !e.context.HasSession {
		previous = Queue{}
	}
	restored = restored.renumberAfter(previous.lastSequence)
	// The queue's source may have issued the same version, and cursors with it (Q3).
	context := e.context
	context.Version.Counter ^= context.CreationID
	restored.id = context.selectQueueID(previous)
	return restored
}
