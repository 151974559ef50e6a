package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFilterHasEveryKeyAndFewOthers(t *testing.T) {
	for _, keyCount := range []int{1, 300, 20_000} {
		var filter keyFilter
		for index := range keyCount {
			filter.add(fmt.Sprint("added:", index))
		}
		falseCount := 0
		for index := range keyCount {
			require.True(t, filter.mayContain(fmt.Sprint("added:", index)))
			if filter.mayContain(fmt.Sprint("other:", index)) {
				falseCount++
			}
		}
		require.LessOrEqual(t, falseCount, keyCount/15)
	}
}
