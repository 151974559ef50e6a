package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogIsObsoleteOnlyWhereEveryShardSaysSo(t *testing.T) {
	both, one, whole, partly := LogID{Owner: 1}, LogID{Owner: 2}, LogID{Owner: 3}, LogID{Owner: 4}
	newReports := func() [2]LogReport {
		return [...]LogReport{
			{LogEpoch: 7, Obsolete: []LogID{both, one, whole}, PartlyObsolete: []PartlyObsoleteLog{{partly, "\x0e\x01"}}},
			{LogEpoch: 6, Obsolete: []LogID{both}, PartlyObsolete: []PartlyObsoleteLog{{whole, "\x05"}, {partly, "\x07\x02"}, {LogID{Owner: 5}, "\x01"}}},
		}
	}
	for index := range 2 {
		reports := newReports()

		reports[index].Intersect(&reports[1-index])

		require.EqualValues(t, 6, reports[index].LogEpoch)
		require.Equal(t, []LogID{both}, reports[index].Obsolete)
		require.ElementsMatch(t, []PartlyObsoleteLog{{whole, "\x05"}, {partly, "\x06"}}, reports[index].PartlyObsolete)
	}
}
