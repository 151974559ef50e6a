package daemon

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGCPercentFallsAsHeapGrows(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{
		0: maxGCPercent, minGarbageBytes: maxGCPercent, 2 * minGarbageBytes: 50, 3 * minGarbageBytes: 30, 1 << 40: minGCPercent,
	} {
		assert.Equal(t, expected, computeGCPercent(liveBytes, 0), "%d live bytes", liveBytes)
	}
}

func TestGCPercentRisesWithAllocationRate(t *testing.T) {
	for multiple, expected := range map[uint64]int{1: minGCPercent, 42: 40, 1000: maxGCPercent} {
		assert.Equal(t, expected, computeGCPercent(1<<40, multiple*allocationRatePerPercent))
	}
}
