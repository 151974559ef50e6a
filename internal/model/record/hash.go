package record

import (
	"encoding/binary"
	"slices"
	"strconv"
	"unsafe"
)

const (
	// scratchBytes is the size of the stack buffer in which an operation on
	// several fields assembles a hash. Larger hashes cost a second allocation.
	scratchBytes = 2048
	// maxLinearSearchNames is the number of names above which an operation
	// indexes them in a map, so that its cost stays linear.
	maxLinearSearchNames = 16
)

// fieldPosition locates a field in an encoded hash. An absent field is located
// at the end.
type fieldPosition struct {
	before, value, after string
	found                bool
}

func cutField(hash string) (name, value, rest string) {
	name, rest, _ = cutString(hash)
	value, rest, _ = cutString(rest)
	return name, value, rest
}

func findField(hash, name string) fieldPosition {
	for rest := skipOtherFields(hash, name); rest != ""; {
		candidate, value, after := cutField(rest)
		if candidate == name {
			return fieldPosition{before: hash[:len(hash)-len(rest)], value: value, after: after, found: true}
		}
		rest = skipOtherFields(after, name)
	}
	return fieldPosition{before: hash}
}

// skipOtherFields removes the leading fields whose lengths have one byte each
// and whose name differs from name in its length or its last byte. It is the
// inner loop of every search, and makes no call.
func skipOtherFields(hash, name string) string {
	const maxOneByteLength = 0x7f
	start := 0
	for start < len(hash) && name != "" {
		nameLength := int(hash[start])
		nameEnd := start + 1 + nameLength
		if nameLength > maxOneByteLength || nameEnd >= len(hash) || hash[nameEnd] > maxOneByteLength ||
			nameLength == len(name) && hash[nameEnd-1] == name[len(name)-1] {
			break
		}
		start = nameEnd + 1 + int(hash[nameEnd])
	}
	return hash[min(start, len(hash)):]
}

func (s *state) hasValidHash() bool {
	count, isValid := countStrings(s.contents)
	return isValid && count%2 == 0 && (count > 0 || s.queue.exists)
}

func (s *state) encodeWithField(position fieldPosition, name, value string) Record {
	var nameLength, valueLength [binary.MaxVarintLen64]byte
	return s.encode(position.before,
		viewString(binary.AppendUvarint(nameLength[:0], uint64(len(name)))), name,
		viewString(binary.AppendUvarint(valueLength[:0], uint64(len(value)))), value,
		position.after)
}

// viewString returns buffer as a string without copying it, for an argument of
// encode, which does not retain its arguments.
func viewString(buffer []byte) string { return unsafe.String(unsafe.SliceData(buffer), len(buffer)) }

// commitField commits one field and returns success, unless the hash would be
// too large.
func (e *editor) commitField(success Result, position fieldPosition, name, value string) Result {
	size := len(e.queue.entries) + len(position.before) + getEncodedSize(name) + getEncodedSize(value) + len(position.after)
	if e.isTooLarge(size) {
		return e.newSizeFailure(uint64(size))
	}
	e.contentType, e.revision = TypeHash, e.context.Version
	e.record, e.changed = e.encodeWithField(position, name, value), true
	return success
}

func (e *editor) setField(operation *Operation) Result {
	field := findField(e.contents, operation.Name)
	result := Result{Found: field.found}
	if !isConditionMet(operation, field.found, field.value) {
		return result
	}
	if !field.found {
		result.Number = 1
	}
	return e.commitField(result, field, operation.Name, operation.Value)
}

func (e *editor) incrementField(operation *Operation) Result {
	field := findField(e.contents, operation.Name)
	result := addInteger(field.value, field.found, operation.Number)
	if result.Failure != NoFailure {
		return result
	}
	var digits [maxIntegerBytes]byte
	return e.commitField(result, field, operation.Name, string(strconv.AppendInt(digits[:0], result.Number, 10)))
}

func (e *editor) incrementFieldFloat(operation *Operation) Result {
	field := findField(e.contents, operation.Name)
	result := addFloat(field.value, field.found, operation.Value)
	if result.Failure != NoFailure {
		return result
	}
	return e.commitField(result, field, operation.Name, result.Value)
}

func (e *editor) setFields(operation *Operation) Result {
	if count := len(operation.Fields); count == 0 || count%2 != 0 {
		return newFailure(FailureInvalidOperation, "%d strings are not pairs of a field name and a value", count)
	}
	if len(operation.Fields) == 2 {
		return e.setPair(operation.Fields[0], operation.Fields[1])
	}
	var scratch [scratchBytes]byte
	hash, addedCount := appendMergedFields(scratch[:0], e.contents, operation.Fields)
	return e.commitContents(Result{Found: e.exists(), Number: int64(addedCount)}, TypeHash, viewString(hash))
}

// setPair is setFields for one field, which copies the hash only once.
func (e *editor) setPair(name, value string) Result {
	field, result := findField(e.contents, name), Result{Found: e.exists()}
	if !field.found {
		result.Number = 1
	}
	return e.commitField(result, field, name, value)
}

// appendMergedFields appends hash with pairs applied. Existing fields keep
// their order, and the last value of a repeated name is used.
func appendMergedFields(buffer []byte, hash string, pairs []string) (merged []byte, addedCount int) {
	names := newNameIndex(pairs, 2)
	var stackFlags [2 * maxLinearSearchNames]bool
	isWritten := stackFlags[:]
	if len(pairs) > len(isWritten) {
		isWritten = make([]bool, len(pairs))
	}
	buffer = slices.Grow(buffer, len(hash)+measureStrings(pairs))
	for rest := hash; rest != ""; {
		name, _, after := cutField(rest)
		if index, found := names.findLast(name); found {
			buffer = append(buffer, hash[:len(hash)-len(rest)]...)
			buffer = appendString(appendString(buffer, name), pairs[index+1])
			hash, isWritten[index] = after, true
		}
		rest = after
	}
	buffer = append(buffer, hash...)
	for first := 0; first+1 < len(pairs); first += 2 {
		if index, _ := names.findLast(pairs[first]); !isWritten[index] {
			buffer = appendString(appendString(buffer, pairs[index]), pairs[index+1])
			isWritten[index] = true
			addedCount++
		}
	}
	return buffer, addedCount
}

func measureStrings(values []string) (encodedSize int) {
	for _, value := range values {
		encodedSize += getEncodedSize(value)
	}
	return encodedSize
}

func (e *editor) deleteFields(operation *Operation) Result {
	names := newNameIndex(operation.Fields, 1)
	var scratch [scratchBytes]byte
	hash, result := slices.Grow(scratch[:0], len(e.contents)), Result{Found: e.exists()}
	for name, value := range e.record.Fields() {
		if _, found := names.findLast(name); found {
			result.Number++
		} else {
			hash = appendString(appendString(hash, name), value)
		}
	}
	switch {
	case result.Number == 0:
	case len(hash) == 0 && !e.queue.exists:
		e.commitDeletion()
	default:
		e.commit(viewString(hash))
	}
	return result
}

// nameIndex finds a name among every stride-th element of a list.
type nameIndex struct {
	elements []string
	stride   int
	indexes  map[string]int
}

func newNameIndex(elements []string, stride int) nameIndex {
	count := len(elements) / stride
	names := nameIndex{elements: elements[:count*stride], stride: stride}
	if count > maxLinearSearchNames {
		names.indexes = make(map[string]int, count)
		for index := 0; index < len(names.elements); index += stride {
			names.indexes[elements[index]] = index
		}
	}
	return names
}

func (n *nameIndex) findLast(name string) (index int, found bool) {
	if n.indexes != nil {
		index, found = n.indexes[name]
		return index, found
	}
	for index = len(n.elements) - n.stride; index >= 0; index -= n.stride {
		if n.elements[index] == name {
			return index, true
		}
	}
	return 0, false
}
