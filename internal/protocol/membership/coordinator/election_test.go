package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCampaignSeriesEnds(t *testing.T) {
	series := campaignSeries{count: 5, endsAt: time.Second}
	require.Equal(t, 5, series.getCount(time.Second-1))
	require.Zero(t, series.getCount(time.Second))
}
