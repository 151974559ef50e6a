package transport

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// discardingProxy forwards connections, and can discard one direction of the first.
type discardingProxy struct {
	net.Listener
	discardsRequests, discardsReplies atomic.Bool
	goroutines                        sync.WaitGroup
}

func (p *discardingProxy) forwardConnections(targetAddress string) {
	requests, replies := &p.discardsRequests, &p.discardsReplies
	for inbound, err := p.Accept(); err == nil; inbound, err = p.Accept() {
		outbound, err := net.Dial("tcp", targetAddress)
		if err != nil {
			inbound.Close()
			continue
		}
		p.startCopy(outbound, inbound, requests)
		p.startCopy(inbound, outbound, replies)
		requests, replies = new(atomic.Bool), new(atomic.Bool)
	}
}

type discardingWriter struct {
	io.Writer
	isDiscarding *atomic.Bool
}

func (w discardingWriter) Write(data []byte) (int, error) {
	if w.isDiscarding.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func (p *discardingProxy) startCopy(destination, source net.Conn, isDiscarding *atomic.Bool) {
	p.goroutines.Go(func() {
		defer destination.Close()
		_, _ = io.Copy(discardingWriter{destination, isDiscarding}, source) // Any error ends the connection.
	})
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	for lane := range wire.LaneCount {
		for direction, discardsReplies := range map[string]bool{"requests": false, "replies": true} {
			t.Run(laneProtocols[lane]+"/"+direction, func(t *testing.T) {
				t.Parallel()
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				proxy, directory := &discardingProxy{Listener: listener}, createCredentials(t)
				t.Cleanup(func() {
					proxy.Close()
					proxy.goroutines.Wait()
				})
				client := startPeer(t, directory)
				server := startPeer(t, directory, func(_ *testPeer, config *Config) { config.AdvertiseAddress = proxy.Addr().String() })
				proxy.goroutines.Go(func() { proxy.forwardConnections(server.listener.Addr().String()) })
				waitUntilEchoed := func(frame string) {
					waitUntil(t, func() bool {
						client.Send(server.Address(), lane, []byte(frame))
						client.Flush()
						for len(server.frames) > 0 {
							server.Send(client.Address(), lane, []byte((<-server.frames).frame))
						}
						server.Flush()
						return len(client.frames) > 0 && (<-client.frames).frame == frame
					})
				}
				waitUntilEchoed("before")
				proxy.discardsReplies.Store(discardsReplies)
				proxy.discardsRequests.Store(!discardsReplies)
				waitUntilEchoed("after")
				require.Positive(t, client.Stats().SilentConnections+server.Stats().SilentConnections)
			})
		}
	}
}

// A dial of an alias, such as a seed's host name, is answered on another connection.
func TestPeerThatSendsNoFramesAnswersEchoRequests(t *testing.T) {
	for _, advertiseAddress := range []string{"", "localhost:0"} {
		directory := createCredentials(t)
		sender := startPeer(t, directory)
		receiver := startPeer(t, directory, func(_ *testPeer, config *Config) { config.AdvertiseAddress = advertiseAddress })
		address := receiver.listener.Addr().String()
		sender.sendAndFlush(address, "frame")
		receiver.receiveFrame(t)
		receivedBytes := sender.Stats().BytesReceived
		sender.getConnection(address).sendOwnFrame(echoRequestFrame)
		waitUntil(t, func() bool { return sender.Stats().BytesReceived > receivedBytes })
		require.Empty(t, sender.frames)
		require.Empty(t, receiver.frames)
	}
}

func TestLivenessCheck(t *testing.T) {
	// Input: r is a read, w a write and b both. Output: ? is an echo request, ! a heartbeat and x the closure.
	for input, expected := range map[string]string{
		"........": "........",
		"b.......": "........",
		"w.wwww":   ".????x",
		"w.wwb...": ".???....",
		// A late answer shows an overload.
		"w.wrw" + strings.Repeat("w", overloadChecks-1): ".??.." + strings.Repeat("?", overloadChecks-2) + "x",
		"rrbrrb": ".!..!.",
	} {
		var state liveness
		var limit silenceLimit
		actual := ""
		for _, event := range input {
			state.hasRead.Store(event == 'r' || event == 'b')
			state.hasWritten.Store(event == 'w' || event == 'b')
			frame, isLateAnswer := state.check()
			if state.silentChecks >= limit.update(isLateAnswer) {
				actual += "x"
			} else {
				actual += map[string]string{"": ".", echoRequestFrame: "?", heartbeatFrame: "!"}[frame]
			}
		}
		require.Equal(t, expected, actual, "input %q", input)
	}
}

func TestStalledPollerKeepsItsConnections(t *testing.T) {
	t.Parallel()
	directory, stalled, resumed := createCredentials(t), make(chan struct{}), make(chan struct{})
	defer close(resumed)
	sender := startPeer(t, directory)
	receiver := startPeer(t, directory, withFrameHandler(func(string, []byte) error {
		close(stalled)
		<-resumed
		return nil
	}))
	sender.sendAndFlush(receiver.Address(), "frame")
	<-stalled
	receivedBytes := sender.Stats().BytesReceived
	sender.getConnection(receiver.Address()).sendOwnFrame(echoRequestFrame)
	waitUntil(t, func() bool { return sender.Stats().BytesReceived > receivedBytes })
	require.Zero(t, sender.Stats().SilentConnections+receiver.Stats().SilentConnections)
}

func TestFailedConnectionIsNotClosedAgain(t *testing.T) {
	peer, failed := startPeer(t, createCredentials(t)), &connection{link: new(link)}
	failed.failure.Store(&errSilent)
	peer.closeSilentConnections([]*connection{failed}, 0)
	require.Zero(t, peer.Stats().SilentConnections)
}
