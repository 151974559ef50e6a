package versioned

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"
	"unsafe"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// A chain is a whole value and the patches that followed it. A read applies all
// of them, so their number and their size are limited together, as a cost.
const (
	// MaxChainCost is the highest total cost of a chain's patches.
	MaxChainCost = 64
	// WholeValueCost is the cost of a patch that is as large as its result.
	WholeValueCost = 32
	// CostScale is the number of units of Patch.ComputeCost in a cost of 1.
	CostScale = 64
	// MinLongLogBytes is the size of a log from which each store flattens the chain
	// itself, so that the owner sends each byte of the log only once.
	MinLongLogBytes = 1 << 10
	// patchOverheadBytes approximates a stored patch's key and fixed fields.
	patchOverheadBytes = 64
)

// ErrPatchMismatch reports a patch that was made for another value.
var ErrPatchMismatch = errors.New("patch does not match its base")

// Patch derives the Value and the Log of a copy from those of an earlier version.
type Patch struct {
	// Base is the zero Version if there is no patch.
	Base Version
	// BaseChecksum and Checksum are ComputeChecksum of the base and the result.
	BaseChecksum, Checksum uint32
	Edits                  Edits
	// KeptLogBytes of the base's log precede the log data that accompanies the patch.
	KeptLogBytes int
}

// NewPatch returns the patch that turns base into value by edits.
func NewPatch(base *Copy, value string, edits Edits) Patch {
	return Patch{Base: base.Version, BaseChecksum: ComputeChecksum(base.Value), Checksum: ComputeChecksum(value), Edits: edits}
}

// MakePatch returns the patch from base to copied, or the zero Patch if its edits would
// exceed about maxEditBytes. align, if not nil, returns the hint for DiffAligned.
func MakePatch(base, copied *Copy, align func(base, value string) (int, int), maxEditBytes int) Patch {
	var baseOffset, valueOffset int
	if align != nil {
		baseOffset, valueOffset = align(base.Value, copied.Value)
	}
	edits, isShort := DiffAligned(base.Value, copied.Value, baseOffset, valueOffset, maxEditBytes)
	if !isShort {
		return Patch{}
	}
	patch := NewPatch(base, copied.Value, edits)
	patch.KeptLogBytes = copied.Log.CountKeptBytes(&base.Log)
	return patch
}

// IsZero reports whether there is no patch.
func (p *Patch) IsZero() bool { return p.Base == Version{} }

// Code implements wire.Codable.
func (p *Patch) Code(c *wire.Codec) {
	if p.Base.Code(c); p.IsZero() {
		return
	}
	wire.Uint(c, &p.BaseChecksum)
	wire.Uint(c, &p.Checksum)
	wire.Payload(c, (*string)(&p.Edits))
	wire.Int(c, &p.KeptLogBytes)
	if c.Decoding() && (!p.Edits.IsValid() || p.KeptLogBytes < 0 || p.KeptLogBytes > wire.MaxFrameBytes) {
		c.Fail("patch has invalid edits")
	}
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of value.
func ComputeChecksum(value string) uint32 { return crc32.Checksum(aliasBytes(value), castagnoliTable) }

// aliasBytes returns the bytes of text, which must not be modified.
func aliasBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// Edits is a sequence of edits, which read the base once from start to end.
// Whatever they leave unread is dropped. The three counts are unsigned varints.
//
//	+---------------+---------------+------------+----------+
//	| inserted size | skipped count | kept count | inserted |
//	+---------------+---------------+------------+----------+
type Edits string

// edit outputs inserted, passes over skippedBytes of the base, and outputs the next keptBytes.
type edit struct {
	inserted                string
	skippedBytes, keptBytes int
}

func appendEdit(buffer []byte, e edit) []byte {
	for _, count := range [...]int{len(e.inserted), e.skippedBytes, e.keptBytes} {
		buffer = binary.AppendUvarint(buffer, uint64(count))
	}
	return append(buffer, e.inserted...)
}

// cutEdit removes the first edit. If there is none or it is malformed, rest is all of edits.
func (edits Edits) cutEdit() (first edit, rest Edits, ok bool) {
	var counts [3]int
	rest = edits
	for index := range counts {
		count, size := binary.Uvarint(aliasBytes(string(rest)))
		if size <= 0 || count > wire.MaxFrameBytes {
			return edit{}, edits, false
		}
		counts[index], rest = int(count), rest[size:]
	}
	if counts[0] > len(rest) {
		return edit{}, edits, false
	}
	return edit{string(rest[:counts[0]]), counts[1], counts[2]}, rest[counts[0]:], true
}

// measureResult returns the size of the result, and the edits from the first malformed one on.
func (edits Edits) measureResult() (resultBytes int, malformed Edits) {
	for {
		e, rest, ok := edits.cutEdit()
		if !ok {
			return resultBytes, rest
		}
		resultBytes, edits = resultBytes+len(e.inserted)+e.keptBytes, rest
	}
}

// IsValid reports whether edits are well formed, and their result fits in a frame.
func (edits Edits) IsValid() bool {
	resultBytes, malformed := edits.measureResult()
	return malformed == "" && resultBytes <= wire.MaxFrameBytes
}

// CountResultBytes returns the size of the value that edits produce.
func (edits Edits) CountResultBytes() int {
	resultBytes, _ := edits.measureResult()
	return resultBytes
}

// ComputeCost returns what p adds to a chain, times CostScale: from 1 to WholeValueCost,
// in proportion to its share of the whole copy. A log that is long enough lowers
// that minimum, because it is expensive to rewrite. sent is the result of TrimCopy.
func (p *Patch) ComputeCost(sent *Copy) int {
	patchBytes := patchOverheadBytes + len(p.Edits) + len(sent.Metadata) + len(sent.Log.Data)
	minCost := min(CostScale, CostScale*WholeValueCost*patchBytes/max(1, p.KeptLogBytes))
	return max(1, minCost, WholeValueCost*patchBytes/max(patchBytes, p.Edits.CountResultBytes()+p.KeptLogBytes)*CostScale)
}

// TrimCopy returns copied without what p derives from the base.
func (p *Patch) TrimCopy(copied Copy) Copy {
	if !p.IsZero() {
		copied.Value, copied.Log.Data = "", copied.Log.Data[p.KeptLogBytes:]
	}
	return copied
}

// RestoreCopy is the inverse of TrimCopy.
func (p *Patch) RestoreCopy(base *Copy, trimmed Copy) (Copy, error) {
	if p.IsZero() {
		return trimmed, nil
	}
	var valueErr, logErr error
	trimmed.Value, valueErr = ApplyEdits(base.Value, []Edits{p.Edits}, p.Checksum)
	trimmed.Log.Data, logErr = ApplyLogEdits(base.Log.Data, []LogEdit{{p.KeptLogBytes, trimmed.Log.Data}})
	return trimmed, errors.Join(valueErr, logErr)
}

// ApplyEdits applies a chain to base, oldest first, and requires the result to
// have checksum. It copies each byte once, however long the chain is.
func ApplyEdits(base string, chain []Edits, checksum uint32) (string, error) {
	return ApplyEditsInto(nil, base, chain, checksum)
}

// ApplyEditsInto is ApplyEdits, except that a result that fits in buffer refers to it. No argument may overlap buffer.
func ApplyEditsInto(buffer []byte, base string, chain []Edits, checksum uint32) (string, error) {
	const typicalPieceCount = 8
	current, next := append(make(pieceList, 0, typicalPieceCount), base), make(pieceList, 0, typicalPieceCount)
	for _, edits := range chain {
		var ok bool
		if next, ok = appendEdited(next[:0], current, edits); !ok {
			return "", ErrPatchMismatch
		}
		current, next = next, current
	}
	value := current.join(buffer)
	if ComputeChecksum(value) != checksum {
		return "", ErrPatchMismatch
	}
	return value, nil
}

// pieceList is a value as the concatenation of substrings of a base and of edits.
type pieceList []string

func (pieces pieceList) join(buffer []byte) string {
	length := 0
	for _, piece := range pieces {
		if length += len(piece); length > len(buffer) {
			return strings.Join(pieces, "")
		}
		copy(buffer[length-len(piece):], piece)
	}
	return unsafe.String(unsafe.SliceData(buffer), length)
}

// appendEdited appends the pieces that edits produce from base, which it overwrites.
func appendEdited(result, base pieceList, edits Edits) (pieceList, bool) {
	for edits != "" {
		e, rest, ok := edits.cutEdit()
		if !ok {
			return nil, false
		}
		if edits = rest; e.inserted != "" {
			result = append(result, e.inserted)
		}
		for skipped, kept := e.skippedBytes, e.keptBytes; skipped+kept > 0; {
			if len(base) == 0 {
				return nil, false
			}
			start := min(skipped, len(base[0]))
			end := min(start+kept, len(base[0]))
			if start < end {
				result = append(result, base[0][start:end])
			}
			skipped, kept = skipped-start, kept-(end-start)
			if base[0] = base[0][end:]; base[0] == "" {
				base = base[1:]
			}
		}
	}
	return result, true
}
