package bulk

import (
	"errors"
	"maps"
	"slices"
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
	// Different has the indexes of those whose contents differ from their entry's. A Restore has none.
	Different    []int `json:"different,omitempty"`
	ExpiredCount int   `json:"expired"`
	// TooLarge has the indexes of the entries that exceed the node's limits.
	TooLarge []int `json:"too_large"`
	// Failed has the indexes of the entries to send again, and Failure the
	// error of one of them.
	Failed  []int  `json:"failed"`
	Failure string `json:"failure,omitempty"`
}

// Mode says what a write does with a key that the cluster has written.
type Mode uint8

const (
	// KeepExisting fills a key that has expired, was deleted or has only locks, and compares any other.
	KeepExisting Mode = iota
	// Overwrite deletes the contents and writes the entry in one step.
	Overwrite
	// Restore is for the only writer of a cluster. A key with a revision is one
	// that it has already written, even if that has only locks.
	Restore
)

// Target is the part of a [node.Node] that WriteBatch needs.
type Target interface {
	Submit(request *node.Request)
	Flush()
	EvictRecords(keys []string)
	GetClusterTime() (time.Time, bool)
}

// WriteBatch writes the entries concurrently. It returns within the request
// timeout, and leaves none of the records in the node's memory.
func WriteBatch(target Target, batch *Batch, mode Mode) Outcome {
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
		operations := buildOperations(entry.getRestorableRecord(), mode)
		requests[index] = &node.Request{
			Key:       entry.Key,
			Payload:   &node.Execute{Step: node.Step{Operations: operations}, IsRestore: mode == Restore},
			Unordered: true, Done: onDone,
		}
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
			outcome.addRequest(index, batch.Entries[index].Record, request)
		}
	}
	return outcome
}

func buildOperations(source record.Record, mode Mode) []record.Operation {
	switch mode {
	case Restore:
		return []record.Operation{record.RequireRevision(versioned.Version{}), record.Restore(source)}
	case Overwrite:
		return []record.Operation{record.Delete(), record.Restore(source).With(record.IfAbsent | record.MustSucceed)}
	default:
		return []record.Operation{record.Read(), record.Restore(source).With(record.IfAbsent)}
	}
}

func (o *Outcome) addRequest(index int, source record.Record, request *node.Request) {
	isApplied, err := false, request.Err
	if err == nil {
		result := &request.GetResults()[len(request.GetResults())-1]
		isApplied, err = result.Applied, result.Err()
	}
	switch {
	case isApplied:
		o.WrittenCount++
	case errors.Is(err, record.ErrRevisionMismatch):
		o.ExistingCount++
	case err == nil:
		if o.ExistingCount++; !hasSameContents(record.Record(request.GetResults()[0].Value), source) {
			o.Different = append(o.Different, index)
		}
	case errors.Is(err, record.ErrTooLarge), errors.Is(err, clientapi.ErrTooLarge):
		o.TooLarge = append(o.TooLarge, index)
	default:
		o.Failed, o.Failure = append(o.Failed, index), err.Error()
	}
}

// hasSameContents ignores what a repeated write changes: the expiry, the order of fields and the numbers of a queue.
func hasSameContents(a, b record.Record) bool {
	listEntries := func(r record.Record) (values []string) {
		for _, value := range r.Queue().All() {
			values = append(values, value)
		}
		return values
	}
	return a.Type() == b.Type() && a.Value() == b.Value() &&
		maps.Equal(maps.Collect(a.Fields()), maps.Collect(b.Fields())) && slices.Equal(listEntries(a), listEntries(b))
}
