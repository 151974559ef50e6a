package versioned

import "strings"

const (
	// anchorBytes is the shortest run that Diff looks for in the base.
	anchorBytes = 16
	// searchWindowBytes is how far from its old offset Diff looks for a run.
	searchWindowBytes = 256
	// blockBytes is compared at once, with the runtime's vector instructions.
	blockBytes = 256
)

// Diff returns the edits that turn base into value, unless they exceed about
// maxBytes. It is built for a few changed fields: it compares what is unchanged
// once, and only samples what has changed. The edits need not be the shortest.
func Diff(base, value string, maxBytes int) (Edits, bool) {
	return DiffAligned(base, value, 0, 0, maxBytes)
}

// DiffAligned is Diff with a hint: a common run starts at baseOffset and valueOffset.
// Diff cannot find one that has moved far from both ends.
func DiffAligned(base, value string, baseOffset, valueOffset, maxBytes int) (Edits, bool) {
	encoded := make([]byte, 0, 128)
	for valueStart, baseStart := valueOffset, baseOffset; value != ""; valueStart = 0 {
		if valueStart == 0 {
			valueStart, baseStart = findCommonRun(base, value, maxBytes-len(encoded))
		}
		if len(encoded)+valueStart > maxBytes {
			return "", false
		}
		keptBytes := countCommonPrefix(base[baseStart:], value[valueStart:])
		encoded = appendEdit(encoded, edit{inserted: value[:valueStart], skippedBytes: baseStart, keptBytes: keptBytes})
		base, value = base[baseStart+keptBytes:], value[valueStart+keptBytes:]
	}
	return Edits(encoded), true
}

// findCommonRun returns where a run that both strings contain starts in each.
// It tries anchors at doubling offsets of value, and lastly the common suffix,
// which may be empty. It ends at the first anchor beyond maxStart, since a run that starts by then includes that one.
func findCommonRun(base, value string, maxStart int) (valueStart, baseStart int) {
	valueStart, baseStart = len(value), len(base)
	for offset := 0; offset+anchorBytes <= len(value); offset = 2*offset + anchorBytes {
		if found := findAnchor(base, value, offset); found >= 0 {
			valueStart, baseStart = offset, found
			break
		} else if offset > maxStart {
			break
		}
	}
	precedingBytes := countCommonSuffix(base[:baseStart], value[:valueStart])
	return valueStart - precedingBytes, baseStart - precedingBytes
}

// findAnchor returns where base has the anchor at offset of value, or -1. It
// looks at the same distance from the start, then from the end, then nearby.
func findAnchor(base, value string, offset int) int {
	anchor := value[offset : offset+anchorBytes]
	for _, candidate := range [...]int{offset, offset + len(base) - len(value)} {
		if 0 <= candidate && candidate < len(base) && strings.HasPrefix(base[candidate:], anchor) {
			return candidate
		}
	}
	end := min(offset+searchWindowBytes, len(base))
	start := max(0, end-2*searchWindowBytes)
	if index := strings.Index(base[start:end], anchor); index >= 0 {
		return start + index
	}
	return -1
}

func countCommonPrefix(a, b string) (count int) {
	limit := min(len(a), len(b))
	for step := blockBytes; step > 0; step /= 16 {
		for count+step <= limit && a[count:count+step] == b[count:count+step] {
			count += step
		}
	}
	return count
}

func countCommonSuffix(a, b string) int {
	length := len(a)
	for step := blockBytes; step > 0; step /= 16 {
		for step <= min(len(a), len(b)) && a[len(a)-step:] == b[len(b)-step:] {
			a, b = a[:len(a)-step], b[:len(b)-step]
		}
	}
	return length - len(a)
}
