package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBulkFallbackIsWarning(t *testing.T) {
	var stats Stats
	stats.Transport.BulkFallbackAddress = "host:1"
	problems := stats.ListProblems()
	require.Len(t, problems, 1)
	require.False(t, HasCritical(problems))
	require.Contains(t, problems[0].Cause, "host:1")
}
