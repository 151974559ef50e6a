package feed

import (
	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// coverage has the filters of the request that returned a cursor. The reader lacks the changes of all other keys (F3).
// The zero value covers every key. It has hashes, so that a cursor stays short, and reveals no prefix.
type coverage struct {
	scopeHash, prefixHash uint64
	prefixLength          uint32
}

// hashFilter returns 0 for the filter that passes every key.
func hashFilter(filter string) uint64 {
	if filter == "" {
		return 0
	}
	return xxh3.HashString(filter)>>8 | 1 // 56 bits fill 8 bytes of a varint.
}

func newCoverage(request *Request) coverage {
	return coverage{hashFilter(string(request.Scope)), hashFilter(request.Prefix), uint32(len(request.Prefix))}
}

func (v *coverage) Code(c *wire.Codec) {
	wire.Uint(c, &v.scopeHash)
	wire.Uint(c, &v.prefixHash)
	wire.Uint(c, &v.prefixLength)
}

func (v *coverage) hasScope(scope clientapi.KeyScope) bool {
	return v.scopeHash == 0 || v.scopeHash == hashFilter(string(scope))
}

func (v *coverage) hasPrefix(prefix string) bool {
	return int(v.prefixLength) <= len(prefix) && v.prefixHash == hashFilter(prefix[:v.prefixLength])
}
