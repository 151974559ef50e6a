package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsLoad(t *testing.T) {
	for name, test := range map[string]struct {
		initialCount   int
		busyCores      []float64
		expectedCounts []int
	}{
		"saturation doubles up to the limit": {1, []float64{1, 2, 4, 6}, []int{2, 4, 6, 6}},
		"an idle process keeps one":          {6, []float64{0, 0, 0, 0, 0, 0}, []int{6, 6, 1, 1, 1, 1}},
		"a reduction leaves headroom":        {6, []float64{2, 2, 2, 2, 2, 2}, []int{6, 6, 3, 3, 3, 3}},
		"a short pause changes nothing":      {2, []float64{0, 0, 1.5, 0, 0}, []int{2, 2, 2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			scaler := processorScaler{count: test.initialCount, maxCount: 6}
			var counts []int
			for _, busyCores := range test.busyCores {
				counts = append(counts, scaler.addSample(busyCores))
			}
			require.Equal(t, test.expectedCounts, counts)
		})
	}
}
