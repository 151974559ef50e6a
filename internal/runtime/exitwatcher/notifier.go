package exitwatcher

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/transport"
)

const (
	// noticeTimeout is about when the default lease expires anyway.
	noticeTimeout  = 500 * time.Millisecond
	redialInterval = time.Second
	// dialSpreadPerMember keeps all watchers from dialling a new coordinator at once.
	dialSpreadPerMember = 20 * time.Millisecond
)

// notifier keeps a connection to each coordinator, so that a notice needs no handshake.
type notifier struct {
	connections map[string]connection
	goroutines  sync.WaitGroup
	// exited is closed once notice is set.
	exited chan struct{}
	notice []byte
}

// connection controls the goroutine that serves one coordinator.
type connection struct {
	frames chan []byte
	cancel context.CancelFunc
}

func newNotifier() *notifier {
	return &notifier{connections: map[string]connection{}, exited: make(chan struct{})}
}

// connect makes the connections match the coordinators of current.
func (n *notifier) connect(current plan) {
	for address, existing := range n.connections {
		if !slices.Contains(current.Coordinators, address) {
			existing.cancel()
			delete(n.connections, address)
		}
	}
	for _, address := range current.Coordinators {
		if _, exists := n.connections[address]; !exists {
			ctx, cancel := context.WithCancel(context.Background())
			frames := make(chan []byte)
			n.connections[address] = connection{frames, cancel}
			n.goroutines.Go(func() { n.serveCoordinator(ctx, current, address, frames) })
		}
	}
}

// sendIfConnected sends frame over the connections that are open and idle.
func (n *notifier) sendIfConnected(frame []byte) {
	for _, existing := range n.connections {
		select {
		case existing.frames <- frame:
		default:
		}
	}
}

// sendNotice returns once every coordinator has been tried, or after noticeTimeout.
func (n *notifier) sendNotice(notice []byte) {
	n.notice = notice
	close(n.exited)
	defer time.AfterFunc(noticeTimeout, n.close).Stop()
	n.goroutines.Wait()
}

func (n *notifier) close() {
	for _, existing := range n.connections {
		existing.cancel()
	}
	n.goroutines.Wait()
}

// serveCoordinator returns after the first attempt that has sent the notice, or has
// begun after the exit.
func (n *notifier) serveCoordinator(ctx context.Context, current plan, address string, frames <-chan []byte) {
	for delay := time.Duration(0); ; delay = redialInterval {
		isLastAttempt := false
		select {
		case <-time.After(delay + rand.N(time.Duration(current.MemberCount+1)*dialSpreadPerMember)):
		case <-n.exited:
			isLastAttempt = true
		case <-ctx.Done():
			return
		}
		if n.sendOnExit(ctx, current.CredentialsDirectory, address, frames) || isLastAttempt {
			return
		}
	}
}

// sendOnExit holds one connection, and reports whether it has sent the notice.
func (n *notifier) sendOnExit(ctx context.Context, credentialsDirectory, address string, frames <-chan []byte) bool {
	loaded, err := credentials.Load(credentialsDirectory)
	if err != nil {
		return false
	}
	sender, err := transport.DialSender(ctx, loaded, address)
	if err != nil {
		return false
	}
	defer sender.Close()
	if sender.GetPeerAddress() != address { // The name is stale, so the next attempt resolves it again.
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	n.goroutines.Go(func() {
		defer cancel()
		sender.WaitUntilClosed()
	})
	context.AfterFunc(ctx, sender.Close) // A write to a stopped coordinator may block.
	for {
		select {
		case frame := <-frames:
			_ = sender.Send(frame) // A failure ends WaitUntilClosed too.
		case <-n.exited:
			return sender.Send(n.notice) == nil
		case <-ctx.Done():
			return false
		}
	}
}
