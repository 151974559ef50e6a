package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/wire"
)

// measurePacedShare runs a minute of traffic with the given frames per
// millisecond, and returns the share of that time in which the pacer paced.
func measurePacedShare(unpacedFrames, pacedFrames uint64) float64 {
	var p pacer
	p.allowed.Store(int32(PaceForCPU))
	var pacedTime time.Duration
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		frameCount := unpacedFrames
		if p.isPacing.Load() {
			frameCount, pacedTime = pacedFrames, pacedTime+time.Millisecond
		}
		p.recordRound(frameCount, now)
	}
	return float64(pacedTime) / float64(time.Minute)
}

func TestPacerPacesOnlyDenseTrafficThatKeepsItsRate(t *testing.T) {
	require.Zero(t, measurePacedShare(0, 0), "idle")
	require.Greater(t, measurePacedShare(5, 5), 0.98, "independent devices")
	require.Less(t, measurePacedShare(10, 2), 0.03, "clients that wait for each reply")
}

func TestBackgroundFrameLeavesWithNextFrameOrAfterTicks(t *testing.T) {
	directory := createCredentials(t)
	sender, receiver := startPeer(t, directory), startPeer(t, directory)
	sender.Send(receiver.Address(), wire.BackgroundLane, []byte("background"))
	sender.Send(receiver.Address(), wire.DataLane, []byte("urgent"))
	sender.Flush()
	require.Equal(t, "background", receiver.receiveFrame(t).frame)
	require.Equal(t, "urgent", receiver.receiveFrame(t).frame)

	sender.Send(receiver.Address(), wire.BackgroundLane, []byte("alone"))
	sender.Flush()
	require.Equal(t, uint64(2), sender.Stats().FramesSent)
	for range maxBackgroundTicks {
		sender.TickBackground()
	}
	require.Equal(t, "alone", receiver.receiveFrame(t).frame)
}

func TestOnlyABusyLinkWithFewLingeringFramesLingers(t *testing.T) {
	for name, test := range map[string]struct {
		change           func(*pacer, *link)
		expectedToLinger bool
	}{
		"busy link":        {func(*pacer, *link) {}, true},
		"quiet link":       {func(_ *pacer, l *link) { l.lingerUntil = 0 }, false},
		"urgent frame":     {func(_ *pacer, l *link) { l.isUrgent = true }, false},
		"many frames":      {func(_ *pacer, l *link) { l.frameCount = maxLingeringFrames }, false},
		"large frame":      {func(_ *pacer, l *link) { l.queue = &buffer{make([]byte, maxLingeringBytes)} }, false},
		"control lane":     {func(_ *pacer, l *link) { l.lane = wire.ControlLane }, false},
		"not pacing":       {func(p *pacer, _ *link) { p.isPacing.Store(false) }, false},
		"pace for latency": {func(p *pacer, _ *link) { p.allowed.Store(int32(PaceForLatency)) }, false},
	} {
		p, l := &pacer{origin: time.Now()}, &link{linkKey: linkKey{lane: wire.DataLane}, lingerUntil: time.Hour}
		p.allowed.Store(int32(PaceForCPU))
		p.isPacing.Store(true)
		test.change(p, l)
		require.Equal(t, test.expectedToLinger, !p.admitWrite(l), name)
	}
}

func TestLingeringFrameLeavesAfterPacingStops(t *testing.T) {
	directory := createCredentials(t)
	sender, receiver := startPeer(t, directory), startPeer(t, directory)
	sender.Send(receiver.Address(), wire.LingeringLane, []byte("lingering"))
	l := sender.lockLink(linkKey{receiver.Address(), wire.DataLane})
	l.lingerUntil = time.Hour
	l.mutex.Unlock()
	paced := &sender.pacer
	paced.allowed.Store(int32(PaceForCPU))
	paced.isPacing.Store(true)
	sender.Flush()
	paced.isPacing.Store(false)
	sender.TickBackground()
	require.Equal(t, "lingering", receiver.receiveFrame(t).frame)
}
