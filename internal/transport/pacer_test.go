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
	p.linger.Store(int64(time.Millisecond))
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

func TestPacerWritesABusyLinkOncePerLinger(t *testing.T) {
	p := pacer{origin: time.Now()}
	p.linger.Store(int64(time.Hour))
	data, control := &link{linkKey: linkKey{lane: wire.DataLane}}, &link{linkKey: linkKey{lane: wire.ControlLane}}
	require.True(t, p.admitWrite(data))
	require.True(t, p.admitWrite(data), "the pacer is not pacing")

	p.isPacing.Store(true)
	require.True(t, p.admitWrite(data), "the link was quiet")
	require.False(t, p.admitWrite(data))
	require.True(t, p.admitWrite(control))
	require.True(t, p.admitWrite(control), "leases never linger")

	data.queue = &buffer{bytes: make([]byte, maxLingeringBytes)}
	require.True(t, p.admitWrite(data), "the queue is large")
	data.queue = nil
	p.origin = p.origin.Add(-time.Hour)
	require.True(t, p.admitWrite(data), "the linger has passed")
}

func TestLingeringFrameLeavesAfterPacingStops(t *testing.T) {
	directory := createCredentials(t)
	sender, receiver := startPeer(t, directory), startPeer(t, directory)
	sender.Send(receiver.Address(), wire.DataLane, []byte("lingering"))
	l := sender.lockLink(linkKey{receiver.Address(), wire.DataLane})
	l.lingerUntil = time.Hour
	l.mutex.Unlock()
	sender.pacer.isPacing.Store(true)
	sender.Flush()
	require.False(t, sender.lingeringLinks.isEmpty())

	sender.pacer.isPacing.Store(false)
	sender.TickBackground()
	require.Equal(t, "lingering", receiver.receiveFrame(t).frame)
}
