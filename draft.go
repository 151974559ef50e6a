package roamkv

import (
	"slices"
	"strconv"

	"github.com/roamkv/roamkv/internal/record"
	"github.com/roamkv/roamkv/internal/wire"
)

// Draft is the record that an Update closure reads and changes. Reads see the
// draft's own changes. If a change fails, for example with [ErrWrongType], later
// changes do nothing and Update returns the error.
type Draft struct {
	Record
	err    error
	output draftOutput
	// committedSums is the rest of the sums that a repeat replays.
	committedSums []fieldSum
}

// Set replaces the record with a byte string.
func (d *Draft) Set(value string) { d.apply(record.Set(value, 0).With(record.KeepExpiry)) }

// SetField sets one field.
func (d *Draft) SetField(field, value string) { d.apply(record.SetField(field, value)) }

// DeleteField removes one field.
func (d *Draft) DeleteField(field string) { d.apply(record.DeleteFields(field)) }

// Increment adds delta to the decimal integer in a field, and returns the sum.
func (d *Draft) Increment(field string, delta int64) int64 {
	if index := slices.IndexFunc(d.committedSums, func(s fieldSum) bool { return s.Field == field }); index >= 0 {
		sum := d.committedSums[index].Sum
		d.committedSums = slices.Delete(d.committedSums, index, index+1)
		d.SetField(field, strconv.FormatInt(sum, 10))
		return sum
	}
	sum := d.apply(record.IncrementField(field, delta)).Number
	d.output.Sums = append(d.output.Sums, fieldSum{field, sum})
	return sum
}

// Delete removes the value or all fields.
func (d *Draft) Delete() { d.apply(record.Delete()) }

func (d *Draft) apply(operation record.Operation) record.Result {
	if d.err != nil {
		return record.Result{}
	}
	// The owner checks the configured size limit, and assigns the revision.
	var results [1]record.Result
	limits := record.Context{Version: d.encoded.Revision(), MaxBytes: maxRecordBytesLimit}
	d.encoded, _ = record.Apply(d.encoded, []record.Operation{operation}, limits, results[:])
	d.err = getResultError(&results[0])
	return results[0]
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
