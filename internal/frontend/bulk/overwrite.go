package bulk

import (
	"errors"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

var errOtherRestoreID = errors.New("another restore or repair has just begun")

// OverwriteMode says which parts of a record an overwrite replaces.
type OverwriteMode string

// The modes of an overwrite.
const (
	// Exact replaces everything, including the locks. It is for a cluster that serves no client.
	Exact OverwriteMode = "exact"
	// Repair is [record.Repair].
	Repair OverwriteMode = "repair"
	// RepairExceptQueue is [record.RepairExceptQueue].
	RepairExceptQueue OverwriteMode = "repair-except-queue"
)

// Overwrite has the parameters that the changes of a batch share (Q5).
type Overwrite struct {
	Mode OverwriteMode
	// Epoch is that of each change's [record.Stamp], and must be positive.
	Epoch int64
	// CreatedAt is the target's cluster time, in Unix milliseconds, before the changes were read.
	CreatedAt int64
	// RestoreID must be that of the target's settings.
	RestoreID uint64
}

func (o Overwrite) buildGuard(version versioned.Version) record.Operation {
	return record.RequireNewerStamp(record.Stamp{Epoch: o.Epoch, Version: version}, o.CreatedAt).WithRestoreID(o.RestoreID)
}

// WriteChanges is WriteBatch for changes, each of which replaces its record unless that has a stamp as high.
func WriteChanges(target Target, batch *ChangeBatch, overwrite Overwrite) (outcome Outcome) {
	requests := make([]*node.Request, len(batch.Changes))
	for index, change := range batch.Changes {
		guard := overwrite.buildGuard(change.Version)
		write := overwrite.Mode.buildOperation(stopIdleTimeout(change.Record.WithPortableQueue()))
		requests[index] = newRequest(change.Key, []record.Operation{guard, write}, overwrite.Mode == Exact)
	}
	runRequests(target, requests)
	for index, request := range requests {
		switch result, err := getLastResult(request); {
		case err == nil, errors.Is(err, record.ErrSuperseded) && result.Found:
			outcome.WrittenCount++
		case errors.Is(err, record.ErrSuperseded):
			outcome.Superseded = append(outcome.Superseded, index)
		case errors.Is(err, record.ErrOutdated) && result.Found:
			outcome.addFailure(index, errOtherRestoreID)
		case errors.Is(err, record.ErrOutdated):
			outcome.IsOutdated = true
		default:
			outcome.addFailure(index, err)
		}
	}
	return outcome
}

func (m OverwriteMode) buildOperation(source record.Record) record.Operation {
	switch m {
	case Exact:
		return record.Restore(source)
	case RepairExceptQueue:
		return record.RepairExceptQueue(source)
	default:
		return record.Repair(source)
	}
}
