package requestlog

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file logs a request, and gives its repeat the first results (O14, O16).

// Request is one attempt of a request with an id.
type Request struct {
	ID         string
	Operations []record.Operation
	// Token is that of the request's handle, or 0.
	Token uint64
	// FirstSeenAt is that of a lookup.Call of format 5, or 0.
	FirstSeenAt int64

	digest      idDigest
	fingerprint fingerprint
}

// ComputeFingerprint must precede any other use of the request. It overwrites scratch.
func (r *Request) ComputeFingerprint(scratch *[]byte) {
	r.digest, r.fingerprint = computeIDDigest(r.ID), computeFingerprint(r.Operations, false, scratch)
}

// Repeat is the answer to a request whose id is in the log.
type Repeat struct {
	// Status is lookup.StatusApplied if Results has those of the first run.
	Status  lookup.Status
	Results []record.Result
	// Work is the number of bytes that were processed.
	Work int
	// Err says why the logged results are invalid. The outcome is then unknown.
	Err error
}

// HasRequest reports whether FindRepeat would find a request with id.
func (r *Log) HasRequest(id string) bool {
	_, _, isFound := r.findRequest(computeIDDigest(id))
	return isFound
}

// FindRepeat searches for the id of request. latest is the record that belongs to the latest log.
func (r *Log) FindRepeat(request *Request, latest record.Record) (repeat Repeat, isFound bool) {
	first, following, isFound := r.findRequest(request.digest)
	if !isFound {
		return repeat, false
	}
	if !first.fingerprint.matches(request.fingerprint) && !matchesWithoutLabels(first.fingerprint, request.Operations) {
		return Repeat{Status: lookup.StatusRequestIDReused}, true
	}
	repeat.Work = len(first.outcome)
	if repeat.Results, repeat.Err = request.restoreResults(first.outcome, following, latest); repeat.Err != nil {
		repeat.Status = lookup.StatusRequestIDExpired
		return repeat, true
	}
	if index := request.findRead(); index >= 0 && index < len(repeat.Results) {
		repeat.Work += len(following) + len(repeat.Results[index].Value)
	}
	if len(repeat.Results) != len(request.Operations) {
		repeat.Status = lookup.StatusRequestIDReused
	}
	return repeat, true
}

// restoreResults decodes the logged outcome of the first run of r. following is the rest of the log.
func (r *Request) restoreResults(encoded string, following []byte, latest record.Record) (_ []record.Result, err error) {
	var first lookup.Outcome
	if err = wire.Decode([]byte(encoded), &first); err != nil {
		return nil, err
	}
	if index := r.findRead(); index >= 0 && index < len(first.Results) {
		first.Results[index].Value, err = restoreRead(first.Results[index].Value, following, latest)
	}
	for index := range min(len(r.Operations), len(first.Results)) {
		if result := &first.Results[index]; r.Operations[index].Kind == record.KindRead && result.Failure == record.NoFailure {
			err = cmp.Or(err, result.Record().Validate())
		}
	}
	return first.Results, err
}

// MakeSpace reports whether results fit, after it has dropped the expired entries that keep them out.
// recordBytes is the larger of the record's sizes before and after their step. addedHeapBytes is the log's growth.
func (r *Log) MakeSpace(context *Context, results []record.Result, recordBytes int) (addedHeapBytes int, hasSpace bool) {
	resultBytes := record.MeasureResults(results)
	if maxKeptBytes := r.getMaxBytes(context.Config, recordBytes) - resultBytes; len(r.GetLatest().Data) > maxKeptBytes {
		r.trim(context, uint64(max(0, maxKeptBytes)))
	}
	logBytes := len(r.GetLatest().Data)
	expiredBytes := max(0, len(r.GetCommitted().Data)-logBytes)
	return heapBytesPerLogByte * (resultBytes - expiredBytes), logBytes == 0 || logBytes+resultBytes <= r.getMaxBytes(context.Config, recordBytes)
}

// IsFull reports whether the log of a record of recordBytes has no space for a refusal.
func (r *Log) IsFull(config Config, recordBytes int) bool {
	return !r.IsEmpty() && len(r.data) >= r.getMaxBytes(config, recordBytes)
}

func (r *Log) getMaxBytes(config Config, recordBytes int) int {
	if r.needsUndo() {
		return config.MaxBytes - recordBytes // The rest is for a lastUndo.
	}
	return config.MaxBytes
}

// AddRequest logs the results of request, which has turned previous into latest. It overwrites scratch.
func (r *Log) AddRequest(context *Context, request *Request, results []record.Result, previous, latest record.Record, scratch *[]byte) {
	var edits versioned.Edits
	isOmitted := false
	if index := request.findRead(); index >= 0 && results[index].Record() == previous {
		if edits, isOmitted = r.diffBackward(context.Config, 0, latest, previous); isOmitted {
			results = slices.Clone(results)
			results[index].Value = ""
		}
	}
	*scratch = wire.Append((*scratch)[:0], &lookup.Outcome{Results: results})
	r.appendRequest(loggedRequest{id: request.digest, fingerprint: request.fingerprint, expiresAt: context.getExpiry(), outcome: aliasString(*scratch)})
	if isOmitted {
		r.appendUndo(firstUndo, edits, previous)
	}
}
