package health

import (
	"cmp"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	testLease    = 400 * time.Millisecond
	tickInterval = 10 * time.Millisecond
)

// testNetwork runs monitors on simulated time. Node i has the address and name "i", the
// incarnation i+1 and the zone i%3. The first three are the coordinators.
type testNetwork struct {
	t        *testing.T
	now      time.Duration
	nodes    []*testNode
	current  *clustermap.Map
	inFlight []packet
	// getDelay returns the time that a packet takes in addition to one tick.
	getDelay func(packet) time.Duration
	isBroken map[[2]int]bool
}

type packet struct {
	from, to int
	lane     wire.Lane
	frame    []byte
	dueAt    time.Duration
}

type testNode struct {
	*Monitor
	network    *testNetwork
	index      int
	assessment Assessment
	isPaused   bool
	replyCount int
}

func newTestNetwork(t *testing.T, nodeCount int) *testNetwork {
	n := &testNetwork{t: t, now: time.Second, isBroken: map[[2]int]bool{}, getDelay: func(packet) time.Duration { return 0 }}
	n.current = &clustermap.Map{Settings: clustermap.Settings{FormatVersion: wire.Version}}
	for index := range nodeCount {
		node, name := &testNode{network: n, index: index}, strconv.Itoa(index)
		node.Monitor = NewMonitor(DefaultConfig(), node, slog.New(slog.DiscardHandler), name, func(name string) bool { return name < "3" && len(name) == 1 })
		n.nodes = append(n.nodes, node)
		n.current.Members = append(n.current.Members, clustermap.Member{
			Incarnation: clustermap.Incarnation(index + 1), Name: name, Address: name, Zone: strconv.Itoa(index % 3),
		})
	}
	n.changeMap(func(*clustermap.Map) {})
	return n
}

// startTestNetwork returns nodes that have all heard each other.
func startTestNetwork(t *testing.T, nodeCount int) *testNetwork {
	n := newTestNetwork(t, nodeCount)
	n.run(2 * time.Second)
	return n
}

func (n *testNetwork) changeMap(change func(*clustermap.Map)) {
	next := *n.current
	next.Members = slices.Clone(next.Members)
	change(&next)
	n.current = &next
	for _, node := range n.nodes {
		node.InstallMap(&next, cmp.Or(next.FindMemberByName(strconv.Itoa(node.index)), new(clustermap.Member)).Incarnation)
	}
}

func (n *testNode) Now() clock.Instant { return clock.Instant{Monotonic: n.network.now} }

func (n *testNode) Send(address string, lane wire.Lane, frame []byte) {
	to, err := strconv.Atoi(address)
	require.NoError(n.network.t, err)
	if sent := (packet{from: n.index, to: to, lane: lane, frame: slices.Clone(frame)}); !n.network.isBroken[[2]int{n.index, to}] {
		sent.dueAt = n.network.now + n.network.getDelay(sent)
		n.network.inFlight = append(n.network.inFlight, sent)
	}
}

// A request or a reply is its kind and its lane.
const requestKind, replyKind = 100, 101

func (n *testNode) receive(fromAddress, relayAddress string, frame []byte) {
	switch t := n.network.t; wire.Kind(frame[0]) {
	case KindEnvelope:
		origin, enclosed, err := n.OpenEnvelope(fromAddress, frame)
		if require.NoError(t, err); enclosed != nil {
			n.receive(origin, fromAddress, enclosed)
		}
	case KindPing:
		var ping Ping
		header, body, err := wire.SplitFrame(frame)
		require.NoError(t, cmp.Or(err, header.Decode(body, &ping)))
		n.ReceivePing(fromAddress, relayAddress, header, &ping)
	default:
		lane := wire.Lane(frame[1])
		if lane == wire.ControlLane {
			n.RecordControlFrame(fromAddress)
		} else {
			n.FindPeer(fromAddress).RecordFrame()
		}
		if frame[0] == requestKind {
			n.Monitor.Send(fromAddress, lane, []byte{replyKind, frame[1]})
		} else {
			n.replyCount++
		}
	}
}

// flow sends a request in every tick.
type flow struct {
	from, to int
	lane     wire.Lane
}

func (n *testNetwork) run(duration time.Duration, flows ...flow) {
	for range duration / tickInterval {
		n.now += tickInterval
		arrived := n.inFlight
		n.inFlight = nil
		for _, sent := range arrived {
			if receiver := n.nodes[sent.to]; sent.dueAt >= n.now || receiver.isPaused {
				n.inFlight = append(n.inFlight, sent)
			} else {
				receiver.receive(strconv.Itoa(sent.from), "", sent.frame)
			}
		}
		for _, node := range n.nodes {
			if !node.isPaused {
				node.TickControl(node.assessment, testLease)
				node.TickData(0)
			}
		}
		for _, f := range flows {
			n.nodes[f.from].ExpectFrame(strconv.Itoa(f.to), f.lane)
			n.nodes[f.from].Monitor.Send(strconv.Itoa(f.to), f.lane, []byte{requestKind, byte(f.lane)})
		}
	}
}

// requireReplies requires one reply for each request of the next second.
func (n *testNetwork) requireReplies(f flow) {
	n.t.Helper()
	n.nodes[f.from].replyCount = 0
	n.run(time.Second, f)
	require.InDelta(n.t, int(time.Second/tickInterval), n.nodes[f.from].replyCount, 2)
}

func (n *testNetwork) breakLinks(from int, peers ...int) {
	for _, to := range peers {
		n.isBroken[[2]int{from, to}], n.isBroken[[2]int{to, from}] = true, true
	}
}

// getRelay returns the index of the relay of f, or -1.
func (n *testNetwork) getRelay(f flow) int {
	relay := n.nodes[f.from].FindPeer(strconv.Itoa(f.to)).getPath(f.lane).relay.Load()
	return slices.IndexFunc(n.nodes, func(node *testNode) bool { return relay != nil && node.self.address == relay.address })
}

func (n *testNetwork) countRelayedPaths() (count int) {
	for _, node := range n.nodes {
		count += len(node.GetStatus().RelayedPeers)
	}
	return count
}
