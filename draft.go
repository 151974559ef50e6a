package roamkv

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Draft is the record that an Update closure reads and changes. Reads see the
// draft's own changes. If a change fails, for example with [ErrWrongType], later
// changes do nothing and Update returns the error.
type Draft struct {
	Record
	pending record.Draft
	// maxBytes is the cluster's size limit of a record.
	maxBytes int
	err      error
	output   draftOutput
	// committedSums is the rest of the sums that a repeat replays.
	committedSums []fieldSum
}

func (r recordRef) newDraft(current record.Record) *Draft {
	clusterMap := r.node.internal.Map()
	queueID := versioned.Version{Sequence: rand.Uint64(), Counter: rand.Uint64()}
	draft := &Draft{Record: Record{current}, pending: record.Draft{QueueID: queueID}, maxBytes: clustermap.RecordBytesLimit}
	if clusterMap != nil {
		draft.maxBytes = clusterMap.Settings.GetParameters().MaxRecordBytes
	}
	return draft
}

// Apply makes changes, with the effects that they have in [Handle.Apply]. Reads of
// the draft do not see new locks and expiries, which begin with the commit.
func (d *Draft) Apply(changes ...Change) {
	operations, err := appendOperations(nil, changes)
	for d.err = cmp.Or(d.err, err); d.err == nil && len(operations) > 0; operations = operations[1:] {
		d.storeResult(d.pending.Apply(d.encoded, operations[0], d.maxBytes))
	}
}

// SetKeepingExpiry replaces the record with a byte string, and keeps its expiry.
func (d *Draft) SetKeepingExpiry(value string) { d.changeContents(Set(value)) }

// SetField sets one field.
func (d *Draft) SetField(field, value string) { d.changeContents(SetField(field, value)) }

// DeleteField removes one field.
func (d *Draft) DeleteField(field string) { d.changeContents(DeleteField(field)) }

// Increment adds delta to the decimal integer in a field, and returns the sum.
func (d *Draft) Increment(field string, delta int64) int64 {
	if index := slices.IndexFunc(d.committedSums, func(s fieldSum) bool { return s.Field == field }); index >= 0 {
		sum := d.committedSums[index].Sum
		d.committedSums = slices.Delete(d.committedSums, index, index+1)
		d.SetField(field, strconv.FormatInt(sum, 10))
		return sum
	}
	sum := d.changeContents(Increment(field, delta)).Number
	d.output.Sums = append(d.output.Sums, fieldSum{field, sum})
	return sum
}

// Delete is [Handle.Delete] on the draft.
func (d *Draft) Delete() { d.Apply(Delete()) }

func (d *Draft) changeContents(change Change) record.Result {
	if d.err != nil {
		return record.Result{}
	}
	// Only the committed contents must be within the cluster's limit.
	return d.storeResult(d.pending.ApplyToContents(d.encoded, change.operation, clustermap.RecordBytesLimit))
}

func (d *Draft) storeResult(next record.Record, result record.Result) record.Result {
	d.encoded, d.err = next, getResultError(&result)
	return result
}

// draftOutput is what an Update stores under its request id.
type draftOutput struct {
	Result string
	// Sums has the result of each Draft.Increment, in order.
	Sums []fieldSum
}

func (o *draftOutput) Code(c *wire.Codec) {
	wire.String(c, &o.Result)
	wire.Slice(c, &o.Sums, wire.Struct)
}

type fieldSum struct {
	Field string
	Sum   int64
}

func (s *fieldSum) Code(c *wire.Codec) {
	wire.String(c, &s.Field)
	wire.Int(c, &s.Sum)
}
