//go:build !roamkv_portable

package transport

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBusySocketCatchesUpInOnePass(t *testing.T) {
	const senderCount = 2
	directory, stalled, resumed := createCredentials(t), make(chan struct{}), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	// These have the number of the batch of each frame.
	longBatches, shortBatches := make(chan int32, 1), make(chan int32, senderCount)
	var receiver *testPeer
	receiver = startPeer(t, directory, withFrameHandler(func(_ string, frame []byte) error {
		switch string(frame) {
		case "stall":
			close(stalled)
			<-resumed
		case "short":
			shortBatches <- receiver.batchCount.Load()
		default:
			longBatches <- receiver.batchCount.Load()
		}
		return nil
	}))
	var senders [senderCount]*testPeer
	for index := range senders {
		// A large first frame opens the receive window.
		senders[index] = startPeer(t, directory)
		senders[index].sendAndFlush(receiver.Address(), strings.Repeat("x", 1<<20))
		<-longBatches
	}
	senders[0].sendAndFlush(receiver.Address(), "stall")
	<-stalled

	frame := strings.Repeat("x", len(readBuffers{}.ciphertext)+1)
	for _, sender := range senders {
		sender.sendAndFlush(receiver.Address(), frame)
		waitUntil(t, func() bool {
			unreadBytes, _ := unix.IoctlGetInt(receiver.getConnection(sender.Address()).socket.polling.descriptor, unix.SIOCINQ)
			return unreadBytes > len(frame)
		})
		frame = "short"
	}
	resume()

	var lastBatch int32
	for range senderCount - 1 {
		lastBatch = <-shortBatches
	}
	require.LessOrEqual(t, <-longBatches, lastBatch)
}
