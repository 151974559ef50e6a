package transport

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestFrameAboveLimitOfOlderReleaseIsReportedAndKeepsConnection(t *testing.T) {
	first, second := startPair(t)
	first.sendAndFlush(second.Address(), "connect")
	second.receiveFrame(t)
	connection := first.getConnection(second.Address())
	connection.link.mutex.Lock()
	require.Equal(t, wire.Version, connection.peerMaxVersion)
	connection.peerMaxVersion = largeFrameVersion - 1
	connection.link.mutex.Unlock()
	require.Zero(t, first.Stats().OversizedFrame)

	first.sendAndFlush(second.Address(), strings.Repeat("x", maxFormat4FrameBytes+1))
	first.sendAndFlush(second.Address(), "next")

	require.True(t, second.receiveFrame(t).frame == "next")
	dropped := first.Stats().OversizedFrame
	require.Equal(t, []any{second.Address(), maxFormat4FrameBytes + 1, maxFormat4FrameBytes}, []any{dropped.Address, dropped.Bytes, dropped.MaxBytes})
	first.waitForLog(t, "dropped a frame of invalid size")
}
