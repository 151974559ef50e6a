package faulttest

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

// lengthBytes is the size of the prefix that delimits the transport's frames.
const lengthBytes = 4

// linkState says what happens to the frames from one node to another.
type linkState int

const (
	linkUp linkState = iota
	linkDropping
	// linkDelaying delivers the frames when the link heals, as TCP does.
	linkDelaying
)

type link struct{ from, to *node }

// message is a frame in transit.
type message struct {
	link
	frame []byte
}

// hasType takes a name such as "lookup.Handover".
func (m message) hasType(name string) bool {
	header, _, _ := wire.SplitFrame(m.frame[lengthBytes:])
	return slices.ContainsFunc([]wire.Message{owner.NewMessage(header.Kind), replication.NewMessage(header.Kind)},
		func(decoded wire.Message) bool { return fmt.Sprintf("%T", decoded) == "*"+name })
}

// trigger injects a fault while the first matching message is in transit.
type trigger struct {
	matches func(message) bool
	inject  func(message)
	fired   chan struct{}
}

// network is a proxy at each node's advertised address. It terminates TLS with
// the test cluster's credentials, to learn who dials and where frames end.
type network struct {
	cluster     *cluster
	credentials *credentials.Credentials

	mutex     sync.Mutex
	healed    *sync.Cond
	listeners map[*node]net.Listener
	nodes     map[string]*node
	links     map[link]linkState
	trigger   *trigger
	// heardAt and silences describe the frames that each node sent on the control
	// lane. silences has the gaps that exceeded maxToleratedSilence.
	heardAt  map[*node]time.Time
	silences map[*node][]interval
}

func newNetwork(c *cluster) *network {
	loaded, err := credentials.Load(c.getCredentialsDirectory())
	require.NoError(c.t, err)
	n := &network{
		cluster: c, credentials: loaded, listeners: map[*node]net.Listener{}, nodes: map[string]*node{},
		links: map[link]linkState{}, heardAt: map[*node]time.Time{}, silences: map[*node][]interval{},
	}
	n.healed = sync.NewCond(&n.mutex)
	return n
}

// openProxy returns a new address for target. Its earlier proxies keep their
// ports, so that no other program gets them, but refuse every connection.
func (n *network) openProxy(target *node) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.cluster.t, err)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[target], n.nodes[listener.Addr().String()] = listener, target
	n.cluster.closers = append(n.cluster.closers, listener)
	n.cluster.goroutines.Go(func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			n.cluster.goroutines.Go(func() { n.relayConnection(socket, listener, target) })
		}
	})
	return listener.Addr().String()
}

func (n *network) relayConnection(inbound net.Conn, listener net.Listener, target *node) {
	defer inbound.Close()
	n.mutex.Lock()
	isCurrent := n.listeners[target] == listener
	n.mutex.Unlock()
	if !isCurrent || !target.isRunning() {
		return
	}
	outbound, err := net.Dial("tcp", target.process.Load().peerAddress)
	if err != nil {
		return
	}
	defer outbound.Close()

	config := n.credentials.NewTLSConfig()
	dialer := tls.Server(inbound, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config.NextProtos = hello.SupportedProtos
		return config, nil
	}})
	hello, err := readFrame(dialer)
	var identity struct{ Address string }
	if err != nil || json.Unmarshal(hello[lengthBytes:], &identity) != nil {
		return
	}
	source := n.waitForRoute(identity.Address, target)
	acceptor := tls.Client(outbound, config)
	if _, err := acceptor.Write(hello); err != nil {
		return
	}
	if hello, err = readFrame(acceptor); err != nil {
		return
	}
	if _, err := dialer.Write(hello); err != nil {
		return
	}
	isControl := strings.HasSuffix(config.NextProtos[0], "control")
	var directions sync.WaitGroup
	directions.Go(func() { n.relayFrames(dialer, acceptor, link{source, target}, isControl) })
	n.relayFrames(acceptor, dialer, link{target, source}, isControl)
	directions.Wait()
}

// waitForRoute returns the node at sourceAddress once it and target reach each
// other, as a TCP handshake requires.
func (n *network) waitForRoute(sourceAddress string, target *node) *node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	source := n.nodes[sourceAddress]
	for n.links[link{source, target}] != linkUp || n.links[link{target, source}] != linkUp {
		n.healed.Wait()
	}
	return source
}

func (n *network) relayFrames(source, destination *tls.Conn, direction link, isControl bool) {
	defer destination.NetConn().Close()
	for reader := bufio.NewReader(source); ; {
		frame, err := readFrame(reader)
		if err != nil {
			return
		}
		transit := message{direction, frame}
		if matched := n.observeMessage(transit, isControl); matched != nil {
			matched.inject(transit)
			close(matched.fired)
		}
		if n.waitForDelivery(direction) {
			if _, err := destination.Write(frame); err != nil {
				return
			}
		}
	}
}

// readFrame returns a frame with its length prefix.
func readFrame(reader io.Reader) ([]byte, error) {
	frame := make([]byte, lengthBytes)
	if _, err := io.ReadFull(reader, frame); err != nil {
		return nil, err
	}
	frame = append(frame, make([]byte, binary.BigEndian.Uint32(frame))...)
	_, err := io.ReadFull(reader, frame[lengthBytes:])
	return frame, err
}

// observeMessage disarms and returns the trigger if transit matches it.
func (n *network) observeMessage(transit message, isControl bool) (matched *trigger) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isControl {
		n.silences[transit.from] = n.appendOpenSilence(n.silences[transit.from], transit.from)
		n.heardAt[transit.from] = time.Now()
	}
	if n.trigger != nil && n.trigger.matches(transit) {
		matched, n.trigger = n.trigger, nil
	}
	return matched
}

func (n *network) waitForDelivery(direction link) (isDelivered bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.links[direction] == linkDelaying {
		n.healed.Wait()
	}
	return n.links[direction] == linkUp
}

// armTrigger replaces the trigger. The returned function reports whether it has fired.
func (n *network) armTrigger(matches func(message) bool, inject func(message)) (hasFired func() bool) {
	armed := &trigger{matches: matches, inject: inject, fired: make(chan struct{})}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.trigger = armed
	return func() bool { return isClosed(armed.fired) }
}

// setLinks sets the links from each of senders to each of receivers.
func (n *network) setLinks(senders, receivers []*node, state linkState) {
	n.cluster.logEvent("set the links from %v to %v to state %d", senders, receivers, state)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			n.links[link{from, to}] = state
		}
	}
}

// isolateNodes cuts both directions between side and all other nodes.
func (n *network) isolateNodes(state linkState, side ...*node) {
	others := excludeNodes(n.cluster.nodes, side...)
	n.setLinks(side, others, state)
	n.setLinks(others, side, state)
}

func (n *network) healLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.links)
	n.healed.Broadcast()
}

// resetSilence starts the measurement that listSilences reports.
func (n *network) resetSilence() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.silences)
}

func (n *network) listSilences(sender *node) []interval {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.appendOpenSilence(slices.Clone(n.silences[sender]), sender)
}

// appendOpenSilence appends the time since the last frame of sender, if it is too long.
func (n *network) appendOpenSilence(silences []interval, sender *node) []interval {
	if heardAt, found := n.heardAt[sender]; found && time.Since(heardAt) > maxToleratedSilence {
		return append(silences, interval{heardAt, time.Now()})
	}
	return silences
}
