package transport

import (
	"bytes"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type receivedFrame struct{ fromAddress, frame string }

// testPeer is a transport whose handler records frames and log lines.
type testPeer struct {
	*Transport
	frames chan receivedFrame
	// onFrame, if set, replaces the recording of frames.
	onFrame    func(fromAddress string, frame []byte) error
	batchCount atomic.Int32

	logMutex sync.Mutex
	log      bytes.Buffer
}

func createCredentials(t testing.TB) string {
	directory := t.TempDir()
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	return directory
}

func startPeer(t testing.TB, credentialsDirectory string, options ...func(*testPeer, *Config)) *testPeer {
	loaded, err := credentials.Load(credentialsDirectory)
	require.NoError(t, err)
	peer := &testPeer{frames: make(chan receivedFrame, 1<<16)}
	config := Config{ListenAddress: "127.0.0.1:0", Credentials: loaded, Handler: peer, Logger: slog.New(slog.NewTextHandler(peer, nil))}
	for _, option := range options {
		option(peer, &config)
	}
	peer.Transport, err = Listen(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, peer.Close()) })
	return peer
}

func withFrameHandler(onFrame func(fromAddress string, frame []byte) error) func(*testPeer, *Config) {
	return func(peer *testPeer, _ *Config) { peer.onFrame = onFrame }
}

func (p *testPeer) HandleFrame(fromAddress string, frame []byte) error {
	if p.onFrame != nil {
		return p.onFrame(fromAddress, frame)
	}
	p.frames <- receivedFrame{fromAddress, string(frame)}
	return nil
}

func (p *testPeer) HandleBatchEnd(wire.Lane) { p.batchCount.Add(1) }

func (p *testPeer) Write(line []byte) (int, error) {
	p.logMutex.Lock()
	defer p.logMutex.Unlock()
	return p.log.Write(line)
}

func (p *testPeer) sendAndFlush(address, frame string) {
	p.Send(address, wire.ControlLane, []byte(frame))
	p.Flush()
}

func (p *testPeer) receiveFrame(t testing.TB) receivedFrame {
	t.Helper()
	select {
	case received := <-p.frames:
		return received
	case <-time.After(testTimeout):
		require.FailNow(t, "no frame arrived")
		return receivedFrame{}
	}
}

// retransmitUntilReceived sends frame as the protocol layers would.
func (p *testPeer) retransmitUntilReceived(t testing.TB, receiver *testPeer, frame string) {
	t.Helper()
	p.sendUntilReceived(t, receiver, wire.ControlLane, frame)
}

func (p *testPeer) sendUntilReceived(t testing.TB, receiver *testPeer, lane wire.Lane, frame string) {
	t.Helper()
	waitUntil(t, func() bool {
		for len(receiver.frames) > 0 {
			if (<-receiver.frames).frame == frame {
				return true
			}
		}
		p.Send(receiver.Address(), lane, []byte(frame))
		p.Flush()
		return false
	})
}

func (p *testPeer) waitForLog(t testing.TB, text string) {
	t.Helper()
	waitUntil(t, func() bool {
		p.logMutex.Lock()
		defer p.logMutex.Unlock()
		return strings.Contains(p.log.String(), text)
	})
}

func (p *testPeer) getConnection(address string) *connection {
	link := p.lockLink(linkKey{address, wire.ControlLane})
	defer link.mutex.Unlock()
	return link.connection
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}
