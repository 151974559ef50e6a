package bulk

import (
	"errors"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Outcome says what became of the entries of a batch.
type Outcome struct {
	WrittenCount int `json:"written"`
	// ExistingCount counts the keys that the cluster had already written.
	ExistingCount int `json:"existing"`
	ExpiredCount  int `json:"expired"`
	// TooLarge has the indexes of the entries that exceed the node's limits.
	TooLarge []int `json:"too_large"`
	// Failed has the indexes of the entries to send again, and Failure the
	// error of one of them.
	Failed  []int  `json:"failed"`
	Failure string `json:"failure,omitempty"`
}

// Target is the part of a [node.Node] that WriteBatch needs.
type Target interface {
	Submit(request *node.Request)
	Flush()
	EvictRecords(keys []string)
	GetClusterTime() (time.Time, bool)
}

// WriteBatch writes the entries concurrently, and overwrites no contents. It
// returns within the request timeout, and leaves none of the records in the
// node's memory.
func WriteBatch(target Target, batch *Batch, isRestore bool) Outcome {
	var pending sync.WaitGroup
	onDone := func(*node.Request) { pending.Done() }
	requests := make([]*node.Request, len(batch.Entries))
	keys := make([]string, 0, len(batch.Entries))
	now, isSynchronized := target.GetClusterTime()
	for index, entry := range batch.Entries {
		// This only saves a write: the owner applies the expiry too.
		if isSynchronized && entry.isExpired(now.UnixMilli()) {
			continue
		}
		operations := buildOperations(entry.getRestorableRecord(), isRestore)
		requests[index] = &node.Request{Key: entry.Key, Operations: operations, Unordered: true, IsRestore: isRestore, Done: onDone}
		keys = append(keys, entry.Key)
		pending.Add(1)
		target.Submit(requests[index])
	}
	target.Flush()
	pending.Wait()
	target.EvictRecords(keys)

	var outcome Outcome
	for index, request := range requests {
		if request == nil {
			outcome.ExpiredCount++
		} else {
			outcome.addRequest(index, request)
		}
	}
	return outcome
}

// buildOperations returns the write of one entry. A restore is the cluster's only
// writer, so a key with a revision is one that it has already written, even if
// that has only locks. An import also fills a key that has expired, was deleted
// or has only locks, since the source has it and the cluster does not.
func buildOperations(source record.Record, isRestore bool) []record.Operation {
	if isRestore {
		return []record.Operation{record.RequireRevision(versioned.Version{}), record.Restore(source)}
	}
	return []record.Operation{record.Restore(source).With(record.IfAbsent)}
}

func (o *Outcome) addRequest(index int, request *node.Request) {
	isApplied, err := false, request.Err
	if err == nil {
		result := &request.Results[len(request.Results)-1]
		isApplied, err = result.Applied, result.Err()
	}
	switch {
	case isApplied:
		o.WrittenCount++
	case err == nil, errors.Is(err, record.ErrRevisionMismatch):
		o.ExistingCount++
	case errors.Is(err, record.ErrTooLarge), errors.Is(err, clientapi.ErrTooLarge):
		o.TooLarge = append(o.TooLarge, index)
	default:
		o.Failed, o.Failure = append(o.Failed, index), err.Error()
	}
}
