package keycount

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCounterFindsFrequentKeyAmongManyAndForgetsIt(t *testing.T) {
	const repeatCount, overflowCount = 50, 10
	var counter Counter
	for index := range overflowCount * maxCountedKeys {
		if counter.Add(strconv.Itoa(index), nil, 0); index%(overflowCount*maxCountedKeys/repeatCount) == 0 {
			counter.Add("frequent", nil, 0)
		}
	}
	require.LessOrEqual(t, len(counter.current), maxCountedKeys)

	listed := counter.ListMostFrequent(2, 10, keyCountPeriod)
	require.Len(t, listed, 1)
	require.InDelta(t, repeatCount, listed[0].Count, overflowCount)
	require.Empty(t, counter.ListMostFrequent(1, 10, 2*keyCountPeriod))
}
