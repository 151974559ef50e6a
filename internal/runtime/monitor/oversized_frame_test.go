package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/transport"
)

func TestOversizedFrameIsCriticalProblem(t *testing.T) {
	var stats Stats
	require.Empty(t, stats.ListProblems())
	stats.Transport.OversizedFrame = transport.OversizedFrame{Address: "host:1", Bytes: 3, MaxBytes: 2}
	require.True(t, HasCritical(stats.ListProblems()))
	require.Contains(t, stats.ListProblems()[0].Cause, "host:1")
}
