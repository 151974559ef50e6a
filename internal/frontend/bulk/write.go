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
	// Superseded has the indexes of the changes whose record has a higher stamp.
	Superseded []int `json:"superseded,omitempty"`
	// IsOutdated is set if a change was refused because of Overwrite.CreatedAt.
	IsOutdated bool `json:"outdated,omitempty"`
	// Failed has the indexes of the entries to send again, and Failure the
	// error of one of them.
	Failed  []int  `json:"failed"`
	Failure string `json:"failure,omitempty"`
	// ClusterTime and RestoreID are the node's, for the next Overwrite. Nodes of v0.5.0 set neither.
	ClusterTime time.Time `json:"cluster_time,omitzero"`
	RestoreID   uint64    `json:"restore_id,string,omitempty"`
}

// Mode says what a write does with a key that the cluster has written.
type Mode uint8

const (
	// KeepExisting fills a key that has expired, was deleted or has only locks, and compares any other.
	KeepExisting Mode = iota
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
	return writeBatch(target, batch, mode)
}

// WriteBatchOnce is WriteBatch with KeepExisting. It stamps each key, so that another attempt cannot
// fill one that a client has deleted since (Q5). It ignores overwrite.Mode.
func WriteBatchOnce(target Target, batch *Batch, overwrite Overwrite) Outcome {
	return writeBatch(target, batch, KeepExisting, overwrite.buildGuard(versioned.Version{}))
}

func writeBatch(target Target, batch *Batch, mode Mode, guards ...record.Operation) Outcome {
	requests := make([]*node.Request, len(batch.Entries))
	now, isSynchronized := target.GetClusterTime()
	for index, entry := range batch.Entries {
		// This only saves a write: the owner applies the expiry too.
		if !isSynchronized || !entry.isExpired(now.UnixMilli()) {
			requests[index] = newRequest(entry.Key, slices.Concat(guards, buildOperations(stopIdleTimeout(entry.Record), mode)), mode == Restore)
		}
	}
	runRequests(target, requests)

	// A key that has the stamp was neither written nor compared.
	reads := make([]*node.Request, len(requests))
	for index, request := range requests {
		if request != nil && isSuperseded(request) {
			reads[index] = newRequest(request.Key, []record.Operation{record.Read()}, false)
		}
	}
	runRequests(target, reads)

	var outcome Outcome
	for index, request := range requests {
		switch source := batch.Entries[index].Record; {
		case request == nil:
			outcome.ExpiredCount++
		case reads[index] != nil:
			outcome.addRepeat(index, source, request, reads[index])
		default:
			outcome.addRequest(index, source, request)
		}
	}
	return outcome
}

func isSuperseded(request *node.Request) bool {
	_, err := getLastResult(request)
	return errors.Is(err, record.ErrSuperseded)
}

// addRepeat is addRequest for a superseded request, after which read has run.
func (o *Outcome) addRepeat(index int, source record.Record, request, read *node.Request) {
	refusal, _ := getLastResult(request)
	switch result, err := getLastResult(read); {
	case err != nil:
		o.addFailure(index, err)
	case result.Found:
		o.addExisting(index, result.Record(), source)
	case refusal.Found:
		o.ExistingCount++ // It was deleted after an earlier attempt.
	default:
		o.Superseded = append(o.Superseded, index)
	}
}

func (o *Outcome) addExisting(index int, existing, source record.Record) {
	if o.ExistingCount++; !hasSameContents(existing, source) {
		o.Different = append(o.Different, index)
	}
}

func newRequest(key string, operations []record.Operation, isRestore bool) *node.Request {
	return &node.Request{Key: key, Payload: &node.Execute{Step: node.Step{Operations: operations}, IsRestore: isRestore}, Unordered: true}
}

// runRequests runs those of requests that are not nil, and then releases their records.
func runRequests(target Target, requests []*node.Request) {
	var pending sync.WaitGroup
	onDone := func(*node.Request) { pending.Done() }
	keys := make([]string, 0, len(requests))
	for _, request := range requests {
		if request != nil {
			keys, request.Done = append(keys, request.Key), onDone
			pending.Add(1)
			target.Submit(request)
		}
	}
	if len(keys) == 0 {
		return
	}
	target.Flush()
	pending.Wait()
	target.EvictRecords(keys)
}

// getLastResult returns the result of the request's last operation, and the failure of either.
func getLastResult(request *node.Request) (record.Result, error) {
	if request.Err != nil {
		return record.Result{}, request.Err
	}
	result := request.GetResults()[len(request.GetResults())-1]
	return result, result.Err()
}

func buildOperations(source record.Record, mode Mode) []record.Operation {
	if mode == Restore {
		return []record.Operation{record.RequireRevision(versioned.Version{}), record.Restore(source)}
	}
	return []record.Operation{record.Read(), record.Restore(source).With(record.IfAbsent)}
}

func (o *Outcome) addRequest(index int, source record.Record, request *node.Request) {
	switch result, err := getLastResult(request); {
	case result.Applied:
		o.WrittenCount++
	case errors.Is(err, record.ErrRevisionMismatch):
		o.ExistingCount++
	case err == nil:
		results := request.GetResults()
		o.addExisting(index, record.Record(results[len(results)-2].Value), source)
	default:
		o.addFailure(index, err)
	}
}

func (o *Outcome) addFailure(index int, err error) {
	if errors.Is(err, record.ErrTooLarge) || errors.Is(err, clientapi.ErrTooLarge) {
		o.TooLarge = append(o.TooLarge, index)
	} else {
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
