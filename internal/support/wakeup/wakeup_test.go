package wakeup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreceivedSignalsMerge(t *testing.T) {
	signal := NewSignal()
	require.Empty(t, signal)
	signal.Raise()
	signal.Raise()
	<-signal
	require.Empty(t, signal)
}
