package record

import (
	"slices"
	"strings"
)

// Normalize returns the same operation for all spellings of one change, such as the
// fields of a client's map in any order.
func (o Operation) Normalize() Operation {
	switch {
	case o.Kind == KindSetFields && len(o.Fields) == 2:
		return SetField(o.Fields[0], o.Fields[1]).With(o.Flags)
	case o.Kind == KindSetFields:
		// The sort is stable because the last value of a repeated name is used.
		pairs := slices.SortedStableFunc(slices.Chunk(o.Fields, 2), func(a, b []string) int { return strings.Compare(a[0], b[0]) })
		o.Fields = slices.Concat(pairs...)
	case o.Kind == KindDeleteFields && !slices.IsSorted(o.Fields):
		o.Fields = slices.Sorted(slices.Values(o.Fields))
	}
	return o
}
