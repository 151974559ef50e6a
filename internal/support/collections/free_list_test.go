package collections

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreeListReturnsZeroedObjectsUpToItsLimit(t *testing.T) {
	var list FreeList[int]
	used := new(7)
	list.Put(used)
	require.Same(t, used, list.Take())
	require.Zero(t, *used)
	require.NotSame(t, used, list.Take())

	for range maxFreeCount + 1 {
		list.Put(new(int))
	}
	require.Len(t, list, maxFreeCount)
}
