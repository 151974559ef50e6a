package record

import "maps"

// This file has the reads that return a Record, and the label that tells reads apart (O16).

// readView, in Operation.SecondNumber of a KindRead, selects the part of the record to return.
type readView int64

const (
	wholeRecordView readView = iota
	hashView
	fieldNamesView
	selectedFieldsView
	stringView
)

const (
	// viewApplied, in Result.Number, marks a result whose view the owner has applied.
	viewApplied = -1
	// maxLinearLookups is the number of names above which ReadFields indexes the hash.
	maxLinearLookups = 16
	// maxRepeatedFieldBytes is how much the values of ReadFields may exceed twice the record.
	maxRepeatedFieldBytes = 64 << 10
	// maxRepeatedValueBytes limits what the repeats of ReadString add to its reply.
	maxRepeatedValueBytes = 4 << 20
	// minReducedBytes is the record size from which a view is worth a copy.
	minReducedBytes = 1 << 10
)

// ReadHash is a Read that fails with ErrWrongType on a string.
func ReadHash() Operation { return Operation{Kind: KindRead, SecondNumber: int64(hashView)} }

// ReadFieldNames is a ReadHash whose result may have empty values.
func ReadFieldNames() Operation {
	return Operation{Kind: KindRead, SecondNumber: int64(fieldNamesView)}
}

// ReadFields is a ReadHash whose result may lack the fields that are not in names. It fails
// with ErrTooLarge if repeated names select much more than the record.
func ReadFields(names []string) Operation {
	return Operation{Kind: KindRead, SecondNumber: int64(selectedFieldsView), Fields: names}
}

// ReadString is a Read whose result may be empty unless the record is a string. It fails
// with ErrTooLarge if repeatCount further copies of the string are too large.
func ReadString(repeatCount int) Operation {
	return Operation{Kind: KindRead, SecondNumber: int64(stringView), Number: int64(repeatCount)}
}

// WithLabel returns the read o with the name and the arguments of the reply that a front end
// builds from its result. A request id treats reads with different labels as different operations.
// The arguments of a ReadFields must be its names.
func (o Operation) WithLabel(name string, arguments []string) Operation {
	o.Value, o.Fields = name, arguments
	return o
}

// WithoutLabel returns the operation as a request log of format 4 has it, without a label or a view.
func (o Operation) WithoutLabel() Operation {
	switch {
	case o.Kind == KindRead:
		return Read().With(o.Flags)
	case o.IsReadOnly():
		o.Value, o.Fields = "", nil
	}
	return o
}

// ApplyView completes the result of o if that is the whole record, which a request log
// of format 4 has for every view. It leaves any other result unchanged.
func (o *Operation) ApplyView(result *Result) {
	if o.Kind != KindRead || readView(o.SecondNumber) == wholeRecordView || result.Failure != NoFailure || result.Number == viewApplied {
		return
	}
	current := result.Record()
	result.Number = viewApplied
	switch view := readView(o.SecondNumber); {
	case view == stringView && current.Type() != TypeString:
		result.Value = ""
	case view == stringView:
		if o.Number*int64(len(current.Value())) > maxRepeatedValueBytes {
			*result = newFailure(FailureReplyTooLarge, "repeated keys add more than %d bytes to the reply", maxRepeatedValueBytes)
		}
	case current.Type() == TypeString:
		*result = Result{Failure: FailureWrongType}
	case view == selectedFieldsView:
		selectFields(result, o.Fields)
	case view == fieldNamesView && len(current) >= minReducedBytes:
		var hash []byte
		for name := range current.Fields() {
			hash = appendString(appendString(hash, name), "")
		}
		result.Value = encodeView(hash)
	}
}

// selectFields reduces the hash in result to the fields in names.
func selectFields(result *Result, names []string) {
	current, valueBytes := result.Record(), 0
	current.VisitFields(names, func(value string, _ bool) { valueBytes += len(value) })
	switch {
	case valueBytes > 2*len(current)+maxRepeatedFieldBytes:
		*result = newFailure(FailureReplyTooLarge, "repeated field names make the reply too large")
	case len(current) >= minReducedBytes && valueBytes < len(current)/2:
		var hash []byte
		selected := newNameIndex(names, 1)
		for name, value := range current.Fields() {
			if _, found := selected.findLast(name); found {
				hash = appendString(appendString(hash, name), value)
			}
		}
		result.Value = encodeView(hash)
	}
}

// encodeView returns a record that has only the encoded fields in hash.
func encodeView(hash []byte) string {
	if len(hash) == 0 {
		return ""
	}
	return string((&state{contentType: TypeHash}).encode(viewString(hash)))
}

// VisitFields calls visit with the result of Field for each of names, in linear time.
func (r Record) VisitFields(names []string, visit func(value string, found bool)) {
	var index map[string]string
	if len(names) > maxLinearLookups {
		index = maps.Collect(r.Fields())
	}
	for _, name := range names {
		value, found := index[name]
		if index == nil {
			value, found = r.Field(name)
		}
		visit(value, found)
	}
}
