package bulk

import (
	"errors"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/node"
	"github.com/roamkv/roamkv/internal/ownership"
	"github.com/roamkv/roamkv/internal/record"
	"github.com/roamkv/roamkv/internal/versioned"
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

// WriteBatch writes, concurrently, each entry whose key the cluster has never
// written. Requiring the zero revision, rather than an absent record, also
// preserves a newer deletion or lock. It returns within the request timeout,
// and leaves none of the records in the node's memory.
func WriteBatch(target *node.Node, batch *Batch, isRestore bool) Outcome {
	var pending sync.WaitGroup
	onDone := func(*ownership.Request) { pending.Done() }
	requests := make([]*ownership.Request, len(batch.Entries))
	keys := make([]string, 0, len(batch.Entries))
	now := time.Now().UnixMilli()
	for index, entry := range batch.Entries {
		if entry.isExpired(now) {
			continue
		}
		operations := []record.Operation{record.RequireRevision(versioned.Version{}), record.Restore(entry.Record)}
		requests[index] = &ownership.Request{Key: entry.Key, Operations: operations, Unordered: true, IsRestore: isRestore, Done: onDone}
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

func (o *Outcome) addRequest(index int, request *ownership.Request) {
	err := request.Err
	if err == nil {
		err = request.Results[len(request.Results)-1].Err()
	}
	switch {
	case err == nil:
		o.WrittenCount++
	case errors.Is(err, record.ErrRevisionMismatch):
		o.ExistingCount++
	case errors.Is(err, record.ErrTooLarge), errors.Is(err, ownership.ErrTooLarge):
		o.TooLarge = append(o.TooLarge, index)
	default:
		o.Failed, o.Failure = append(o.Failed, index), err.Error()
	}
}
