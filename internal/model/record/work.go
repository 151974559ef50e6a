package record

// This file estimates the processor time of a step, in the unit of one copied byte (B6).

const (
	// MaxStepWork is the limit for one step. It takes 0.1 to 0.4 s, and no single operation exceeds it.
	MaxStepWork = 512 << 20
	// OperationWork is the fixed part of each operation.
	OperationWork = 1 << 10
	// elementWork is that of passing one field or queue entry, or of comparing a field with one argument.
	elementWork = 32
	// maxPassesPerField is the cost of an index, which an operation with more arguments uses.
	maxPassesPerField = 16
	// A hash below minCountedBytes is assumed to have a field for every minFieldBytes.
	minCountedBytes = 1 << 10
	minFieldBytes   = 4
)

// WorkMeter adds up the work of one step. The zero value is empty.
type WorkMeter struct {
	// Total is the work so far.
	Total int
	// fieldCount, if not 0, is an upper bound that saves counting the fields again.
	fieldCount int
}

// ReachesWork reports whether a WorkMeter would count at least minWork for operations, if each
// ran on r and had an empty result. It passes only as many fields as minWork pays for.
func (r Record) ReachesWork(operations []Operation, minWork int) bool {
	var meter WorkMeter
	for range r.Fields() {
		if meter.fieldCount++; meter.fieldCount*elementWork >= minWork {
			break
		}
	}
	for index := 0; index < len(operations) && meter.Total < minWork; index++ {
		meter.chargeOperation(&operations[index], r, r, new(Result))
	}
	return meter.Total >= minWork
}

// chargeOperation adds an operation that has turned previous into next, and fails
// its result if the step then exceeds MaxStepWork. A nil meter does nothing.
func (m *WorkMeter) chargeOperation(operation *Operation, previous, next Record, result *Result) {
	if m == nil {
		return
	}
	m.Total += OperationWork + len(result.Value)
	if !operation.IsReadOnly() || len(operation.Fields) > 0 {
		m.Total += max(len(previous), len(next))
	}
	switch operation.Kind {
	case KindRead:
		if view := readView(operation.SecondNumber); view == fieldNamesView || view == selectedFieldsView {
			m.chargeFieldSearch(operation, previous, result)
		}
	case KindGetField, KindCountFields, KindSetField, KindSetFields, KindDeleteFields, KindIncrementField, KindIncrementFieldFloat:
		m.chargeFieldSearch(operation, previous, result)
	case KindReadQueue, KindTrimQueue:
		queue := previous.Queue()
		skippedCount := max(uint64(operation.Number), queue.trimmedSequence) - queue.trimmedSequence
		m.Total += elementWork * int(min(uint64(queue.Len()), skippedCount)+min(uint64(queue.Len()), uint64(operation.SecondNumber)))
	case KindEnqueue, KindEnqueueWithLimit:
		if queue := previous.Queue(); result.Failure != NoFailure {
			m.Total += elementWork * queue.Len()
		} else {
			m.Total += elementWork * (queue.Len() + 1 - next.Queue().Len())
		}
	case KindSet, KindDelete, KindReplace, KindRestore, KindRepair:
		m.fieldCount = 0
	}
	if m.Total > MaxStepWork {
		*result = newFailure(FailureTooLarge, "the operations of one step exceed the work limit of %d bytes; use fewer, or split the record", MaxStepWork)
	}
}

func (m *WorkMeter) chargeFieldSearch(operation *Operation, searched Record, result *Result) {
	fieldCount := len(searched) / minFieldBytes
	if len(searched) >= minCountedBytes {
		if m.fieldCount == 0 {
			m.fieldCount = searched.FieldCount()
		}
		fieldCount = m.fieldCount
	}
	m.Total += elementWork * (min(1+len(operation.Fields), maxPassesPerField)*fieldCount + len(operation.Fields))
	switch {
	case m.fieldCount == 0, operation.IsReadOnly():
	case operation.Kind == KindSetField, operation.Kind == KindSetFields:
		m.fieldCount += int(result.Number)
	case operation.Kind == KindDeleteFields:
		m.fieldCount -= int(result.Number)
	default:
		m.fieldCount++
	}
}
