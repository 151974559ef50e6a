package record

import (
	"strconv"
	"strings"
)

func (e *editor) set(operation *Operation) Result {
	if operation.Number < 0 {
		return newExpiryFailure(operation)
	}
	expiresAt, _ := e.resolveExpiry(operation)
	result := e.describePrevious(operation)
	switch {
	case !isConditionMet(operation, e.exists(), e.contents):
		return result
	case operation.Number != 0 && expiresAt <= e.context.Now:
		e.commitDeletion()
		return result
	case operation.Number != 0:
		e.expiresAt = expiresAt
	case !operation.hasFlag(KeepExpiry):
		e.expiresAt = 0
	}
	return e.commitContents(result, TypeString, operation.Value)
}

func (e *editor) appendValue(operation *Operation) Result {
	result := Result{Found: e.exists(), Number: int64(len(e.contents) + len(operation.Value))}
	return e.commitContents(result, TypeString, e.contents, operation.Value)
}

func (e *editor) setRange(operation *Operation) Result {
	result := Result{Found: e.exists(), Number: int64(len(e.contents))}
	switch {
	case operation.Number < 0:
		return newFailure(FailureInvalidOperation, "offset %d is negative", operation.Number)
	case operation.Value == "":
		return result
	case operation.Number > int64(e.context.MaxBytes):
		return e.newSizeFailure(uint64(operation.Number) + uint64(len(operation.Value)))
	}
	length, start := len(e.contents), int(operation.Number)
	end := start + len(operation.Value)
	padding := strings.Repeat("\x00", max(start-length, 0))
	result.Number = int64(max(length, end))
	return e.commitContents(result, TypeString,
		e.contents[:min(start, length)], padding, operation.Value, e.contents[min(end, length):])
}

// sliceRange returns value[start:end+1] by the rules of Redis's GETRANGE.
func sliceRange(value string, start, end int64) string {
	length := int64(len(value))
	if start < 0 && end < 0 && start > end {
		return ""
	}
	if start < 0 {
		start = max(start+length, 0)
	}
	if end < 0 {
		end = max(end+length, 0)
	}
	if end = min(end, length-1); start > end {
		return ""
	}
	return value[start : end+1]
}

func (e *editor) increment(operation *Operation) Result {
	result := addInteger(e.contents, e.exists(), operation.Number)
	if result.Failure != NoFailure {
		return result
	}
	var digits [maxIntegerBytes]byte
	return e.commitContents(result, TypeString, string(strconv.AppendInt(digits[:0], result.Number, 10)))
}

func (e *editor) incrementFloat(operation *Operation) Result {
	result := addFloat(e.contents, e.exists(), operation.Value)
	if result.Failure != NoFailure {
		return result
	}
	return e.commitContents(result, TypeString, result.Value)
}
