package transport

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBandwidthLimitDelaysBothDirections(t *testing.T) {
	limited, other := startPair(t)
	limited.SetBandwidthLimit(100_000)
	frame := strings.Repeat("x", 25_000)
	for _, pair := range [][2]*testPeer{{limited, other}, {other, limited}} {
		sentAt := time.Now()
		pair[0].sendAndFlush(pair[1].Address(), frame)
		require.Equal(t, frame, pair[1].receiveFrame(t).frame)
		require.Greater(t, time.Since(sentAt), 200*time.Millisecond)
	}
}
