package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

func startPair(t testing.TB) (first, second *testPeer) {
	directory := createCredentials(t)
	return startPeer(t, directory), startPeer(t, directory)
}

func TestOneConnectionPerLaneCarriesBothDirections(t *testing.T) {
	first, second := startPair(t)
	for lane := range wire.LaneCount {
		first.Send(second.Address(), lane, []byte("request"))
		first.Flush()
		require.Equal(t, receivedFrame{first.Address(), "request"}, second.receiveFrame(t))
		second.Send(first.Address(), lane, []byte("reply"))
		second.Flush()
		require.Equal(t, receivedFrame{second.Address(), "reply"}, first.receiveFrame(t))
	}
	require.EqualValues(t, wire.LaneCount, first.Stats().Handshakes)
	require.EqualValues(t, wire.LaneCount, second.Stats().Connections)
}

func TestFramesOfEverySizeArriveInOrder(t *testing.T) {
	first, second := startPair(t)
	sizes := []int{1, 100, 16<<10 - lengthBytes, 16 << 10, 64 << 10, maxWriteBytes + 1, 3, 1 << 20, 48 << 20}
	for index, size := range sizes {
		first.sendAndFlush(second.Address(), strings.Repeat(string(rune('a'+index)), size))
	}
	for index, size := range sizes {
		require.True(t, second.receiveFrame(t).frame == strings.Repeat(string(rune('a'+index)), size), "frame of %d bytes", size)
	}
	first.Send(second.Address(), wire.ControlLane, make([]byte, wire.MaxFrameBytes+1))
	require.EqualValues(t, 1, first.Stats().FramesDropped)
}

func TestFlushMakesOneWritePerConnection(t *testing.T) {
	first, second := startPair(t)
	first.sendAndFlush(second.Address(), "connect")
	second.receiveFrame(t)
	connection := first.getConnection(second.Address())
	waitUntil(t, func() bool {
		connection.link.mutex.Lock()
		defer connection.link.mutex.Unlock()
		return !connection.isWriting
	})

	before := first.Stats().Writes
	for range 20 {
		first.Send(second.Address(), wire.ControlLane, make([]byte, 1000))
	}
	require.Equal(t, before, first.Stats().Writes)
	first.Flush()
	first.Flush()
	require.Equal(t, before+1, first.Stats().Writes)
}

func TestConcurrentFlushesLoseNothing(t *testing.T) {
	first, second := startPair(t)
	const senderCount, frameCount = 8, 2000
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			for index := range frameCount {
				first.sendAndFlush(second.Address(), fmt.Sprint(sender, index))
			}
		})
	}
	senders.Wait()
	var nextIndexes [senderCount]int
	for range senderCount * frameCount {
		var sender, index int
		_, err := fmt.Sscan(second.receiveFrame(t).frame, &sender, &index)
		require.NoError(t, err)
		require.Equal(t, nextIndexes[sender], index)
		nextIndexes[sender]++
	}
}

func TestSimultaneousDialsAgreeOnOneConnection(t *testing.T) {
	directory := createCredentials(t)
	for range 30 {
		first, second := startPeer(t, directory), startPeer(t, directory)
		go first.sendAndFlush(second.Address(), "from first")
		second.sendAndFlush(first.Address(), "from second")
		require.Equal(t, "from first", second.receiveFrame(t).frame)
		require.Equal(t, "from second", first.receiveFrame(t).frame)
		waitUntil(t, func() bool {
			return first.getConnection(second.Address()).socket.LocalAddr().String() ==
				second.getConnection(first.Address()).socket.RemoteAddr().String()
		})
		require.NoError(t, errors.Join(first.Close(), second.Close()))
	}
}

func TestStalledPeerNeitherBlocksFlushNorGrowsQueue(t *testing.T) {
	directory := createCredentials(t)
	resume := make(chan struct{})
	stalled := startPeer(t, directory, withFrameHandler(func(string, []byte) error { <-resume; return nil }))
	defer close(resume)
	sender, healthy := startPeer(t, directory), startPeer(t, directory)
	sender.sendAndFlush(stalled.Address(), "connect")
	waitUntil(t, func() bool { return sender.getConnection(stalled.Address()) != nil })

	frame := strings.Repeat("x", 64<<10)
	for range 1000 {
		sender.sendAndFlush(stalled.Address(), frame)
	}
	stats := sender.Stats()
	require.Positive(t, stats.FramesDropped)
	sender.waitForLog(t, "dropped a frame because its queue is full")
	require.LessOrEqual(t, stats.QueuedBytes, maxLinkQueueBytes+lengthBytes+len(frame))
	require.Equal(t, stalled.Address(), stats.LongestQueue.Address)
	require.Positive(t, stats.LongestQueue.Bytes)
	require.Equal(t, maxLinkQueueBytes, stats.LongestQueue.MaxBytes)
	sender.sendAndFlush(healthy.Address(), "unaffected")
	require.Equal(t, "unaffected", healthy.receiveFrame(t).frame)
}

func TestRestartedPeerIsReachedAgain(t *testing.T) {
	directory := createCredentials(t)
	// Another process could take an ephemeral port while the peer is stopped.
	port, err := freeport.Default.Reserve(1)
	require.NoError(t, err)
	address := freeport.FormatAddress(port)
	withAddress := func(_ *testPeer, config *Config) { config.ListenAddress = address }
	sender, receiver := startPeer(t, directory), startPeer(t, directory, withAddress)
	sender.retransmitUntilReceived(t, receiver, "before")
	require.NoError(t, receiver.Close())
	waitUntil(t, func() bool {
		sender.sendAndFlush(address, "lost")
		link := sender.lockLink(linkKey{address, wire.ControlLane})
		defer link.mutex.Unlock()
		return link.dialBackoff == maxRefusedBackoff
	})
	require.ErrorContains(t, sender.GetDialError(address), "refused")

	restarted := startPeer(t, directory, withAddress)
	sender.retransmitUntilReceived(t, restarted, "after")
	require.NoError(t, sender.GetDialError(address))
}

func TestAliasDoesNotDisplaceAdvertisedAddress(t *testing.T) {
	first, second := startPair(t)
	first.retransmitUntilReceived(t, second, "connect")
	connection := second.getConnection(first.Address())
	_, port, err := net.SplitHostPort(second.Address())
	require.NoError(t, err)

	first.sendAndFlush("localhost:"+port, "through alias")
	waitUntil(t, func() bool { return second.receiveFrame(t) == receivedFrame{first.Address(), "through alias"} })
	require.Same(t, connection, second.getConnection(first.Address()))
}

func TestOtherClusterIsRefused(t *testing.T) {
	directory := createCredentials(t)
	receiver := startPeer(t, directory)
	for name, sender := range map[string]*testPeer{
		"by certificate": startPeer(t, createCredentials(t)),
		"by hello":       startPeer(t, directory, func(_ *testPeer, config *Config) { config.ClusterID = "other" }),
	} {
		sender.sendAndFlush(receiver.Address(), "refused")
		sender.waitForLog(t, "peer belongs to cluster")
		require.ErrorContains(t, sender.GetDialError(receiver.Address()), "peer belongs to cluster", name)
	}
	receiver.waitForLog(t, "refused a peer connection")
	require.Empty(t, receiver.frames)
}

func TestAcceptorRequiresClusterCertificateAndTLS13(t *testing.T) {
	receiver := startPeer(t, createCredentials(t))
	foreign, err := credentials.Load(createCredentials(t))
	require.NoError(t, err)
	for name, modify := range map[string]func(*tls.Config){
		"no certificate":      func(config *tls.Config) { config.GetClientCertificate = nil },
		"foreign certificate": func(config *tls.Config) { config.GetClientCertificate = foreign.NewTLSConfig().GetClientCertificate },
		"TLS 1.2":             func(config *tls.Config) { config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
		"no lane":             func(config *tls.Config) { config.NextProtos = nil },
	} {
		config := receiver.newTLSConfig(laneProtocols[0])
		modify(config)
		conn, err := net.Dial("tcp", receiver.Address())
		require.NoError(t, err)
		client := tls.Client(conn, config)
		if err = writeHello(client, receiver.newHello()); err == nil {
			_, err = readHello(client)
		}
		require.Error(t, err, name)
		conn.Close()
	}
	require.Zero(t, receiver.Stats().Handshakes)
}

func TestSilentClientsHoldNoHandshakeSlot(t *testing.T) {
	first, second := startPair(t)
	for range 2 * maxRunningHandshakes {
		conn, err := net.Dial("tcp", second.Address())
		require.NoError(t, err)
		defer conn.Close()
	}
	first.sendAndFlush(second.Address(), "frame")
	second.receiveFrame(t)
	require.Zero(t, second.Stats().HandshakeFailures, "the silent clients have not timed out yet")
}

func TestSchedulerServesControlLaneFirst(t *testing.T) {
	scheduler := newHandshakeScheduler(1)
	scheduler.acquireSlot(wire.BulkLane, stageAccepted)
	order := make(chan wire.Lane)
	for _, lane := range []wire.Lane{wire.BulkLane, wire.DataLane, wire.ControlLane} {
		go func() {
			scheduler.acquireSlot(lane, stageAccepted)
			order <- lane
		}()
		waitUntil(t, func() bool {
			scheduler.mutex.Lock()
			defer scheduler.mutex.Unlock()
			return len(scheduler.waiters[lane][stageAccepted]) == 1
		})
	}
	for expected := range wire.LaneCount {
		scheduler.releaseSlot()
		require.Equal(t, expected, <-order)
	}
}

func TestSchedulerFinishesHandshakesBeforeItBeginsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newHandshakeScheduler(0)
		order := make(chan handshakeStage)
		for _, stage := range []handshakeStage{stageAccepted, stageDialled, stageBegun} {
			go func() {
				scheduler.acquireSlot(wire.DataLane, stage)
				order <- stage
			}()
			synctest.Wait()
		}
		for _, expected := range []handshakeStage{stageBegun, stageDialled, stageAccepted} {
			scheduler.releaseSlot()
			require.Equal(t, expected, <-order)
		}
	})
}

func TestHandshakeNearItsTimeoutDoesNotBegin(t *testing.T) {
	dialer, acceptor := startPair(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialer.sendAndFlush(listener.Addr().String(), "frame")
	conn, err := listener.Accept()
	require.NoError(t, err)

	_, err = acceptor.runHandshake(conn, wire.ControlLane, func(c *connection) error {
		c.socket.createdAt = c.socket.createdAt.Add(-maxHandshakeWait)
		_, err := acceptor.exchangeAsAcceptor(c)
		return err
	})

	require.ErrorContains(t, err, "too late to finish")
}

func TestMalformedFrameClosesConnection(t *testing.T) {
	directory := createCredentials(t)
	sender := startPeer(t, directory)
	receiver := startPeer(t, directory, withFrameHandler(func(string, []byte) error { return errors.New("unknown kind 200") }))
	sender.sendAndFlush(receiver.Address(), "frame")
	receiver.waitForLog(t, "malformed encoding: unknown kind 200")

	client, err := tls.Dial("tcp", receiver.Address(), sender.newTLSConfig(laneProtocols[0]))
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, writeHello(client, sender.newHello()))
	_, err = client.Write([]byte{0xff, 0xff, 0xff, 0xff})
	require.NoError(t, err)
	receiver.waitForLog(t, "frame length 4294967295 is outside the range 1 to 268435456")
	require.EqualValues(t, 2, receiver.Stats().MalformedFrames)
	require.Zero(t, receiver.Stats().Connections)
}

func TestFilterDropsFramesByDirection(t *testing.T) {
	first, second := startPair(t)
	first.SetFilter(func(_ string, outbound bool) bool { return outbound })
	first.sendAndFlush(second.Address(), "dropped outbound")
	second.sendAndFlush(first.Address(), "passed inbound")
	require.Equal(t, "passed inbound", first.receiveFrame(t).frame)

	dropped := make(chan string)
	first.SetFilter(func(address string, _ bool) bool { dropped <- address; return true })
	second.sendAndFlush(first.Address(), "dropped inbound")
	require.Equal(t, second.Address(), <-dropped)

	first.SetFilter(nil)
	first.sendAndFlush(second.Address(), "passed")
	second.sendAndFlush(first.Address(), "passed")
	require.Equal(t, "passed", second.receiveFrame(t).frame)
	require.Equal(t, "passed", first.receiveFrame(t).frame)
}

func TestAuthorityRotationReplacesConnectionsWithoutLoss(t *testing.T) {
	directory := createCredentials(t)
	first, second := startPeer(t, directory), startPeer(t, directory)
	outdated := startPeer(t, directory, func(_ *testPeer, config *Config) {
		copied := t.TempDir()
		require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
		config.Credentials, _ = credentials.Load(copied)
	})
	outdated.sendAndFlush(second.Address(), "connect")
	second.receiveFrame(t)

	for _, step := range []func(string) error{credentials.AddAuthority, credentials.Renew, credentials.RemoveOldAuthorities} {
		require.NoError(t, step(directory))
		for _, peer := range []*testPeer{first, second} {
			require.NoError(t, peer.reloadCredentials())
			first.sendAndFlush(second.Address(), "during rotation")
			require.Equal(t, "during rotation", second.receiveFrame(t).frame)
		}
	}
	waitUntil(t, func() bool {
		outdated.sendAndFlush(second.Address(), "revoked")
		return errors.Is(outdated.GetDialError(second.Address()), errHandshake)
	})
}

func TestUnusedLinksAreRemoved(t *testing.T) {
	first, second := startPair(t)
	first.retransmitUntilReceived(t, second, "connect")
	first.removeUnusedLinks(time.Now().Add(2 * linkRetention))
	require.NotNil(t, first.getConnection(second.Address()))

	require.NoError(t, second.Close())
	waitUntil(t, func() bool {
		first.removeUnusedLinks(time.Now().Add(2 * linkRetention))
		first.linksMutex.RLock()
		defer first.linksMutex.RUnlock()
		return len(first.links) == 0
	})
}

func TestResolveAdvertiseAddress(t *testing.T) {
	address, err := ResolveAdvertiseAddress("node.example:0", "0.0.0.0:7000")
	require.NoError(t, err)
	require.Equal(t, "node.example:7000", address)
	for _, wildcard := range []string{":7000", "0.0.0.0:7000", "[::]:7000"} {
		_, err = ResolveAdvertiseAddress("", wildcard)
		require.ErrorContains(t, err, "set the advertise address")
	}
}
