package daemon

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGCPercentFallsAsHeapGrows(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{
		0: maxGCPercent, garbageBytes: maxGCPercent, 2 * garbageBytes: 50, 3 * garbageBytes: 30, 1 << 40: minGCPercent,
	} {
		assert.Equal(t, expected, computeGCPercent(liveBytes), "%d live bytes", liveBytes)
	}
}
