package events

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// testSink keeps the keys of up to capacity events.
type testSink struct {
	capacity int
	keys     []string
}

func (*testSink) HasSubscriber() bool                    { return true }
func (*testSink) TakeUnclaimedEvents() []clientapi.Event { return nil }
func (s *testSink) CountFreeSlots() int                  { return max(0, s.capacity-len(s.keys)) }

func (s *testSink) AddEvents(events []clientapi.Event) {
	for _, event := range events {
		s.keys = append(s.keys, event.Key)
	}
}

type testCluster struct {
	members    map[clustermap.Incarnation]*testMember
	deliveries []func()
	now        time.Duration
}

type testMember struct {
	*Router
	cluster *testCluster
	scoped  []ScopedSink
}

func (*testMember) IsCongested(clustermap.Incarnation) bool { return false }

func (*testMember) HasConsumed(clustermap.Incarnation, time.Duration) bool { return true }

func (m *testMember) Send(to clustermap.Incarnation, message wire.Message) {
	decoded, c := NewMessage(message.Kind()), m.cluster
	if err := wire.Decode(wire.Append(nil, message), decoded); err != nil {
		panic(err)
	}
	c.deliveries = append(c.deliveries, func() { c.members[to].Receive(m.self, decoded, c.now) })
}

func (m *testMember) subscribe(capacity int, prefixes ...string) *testSink {
	sink := &testSink{capacity: capacity}
	m.scoped = append(m.scoped, ScopedSink{sink, clientapi.NewKeyScope(prefixes...)})
	return sink
}

func (m *testMember) addEvents(prefix string, count int) (keys []string) {
	for index := range count {
		key := prefix + strconv.Itoa(index)
		m.AddEvent(clientapi.Event{Key: key}, 0, m.cluster.now)
		m.MarkCommitted(key)
		keys = append(keys, key)
	}
	return keys
}

func newTestCluster() *testCluster {
	c, current := &testCluster{members: map[clustermap.Incarnation]*testMember{}, now: time.Second}, &clustermap.Map{LastIncarnation: 2}
	for id := clustermap.Incarnation(1); id <= current.LastIncarnation; id++ {
		member := &testMember{cluster: c}
		member.Router = NewRouter(Config{ListScopedSinks: func() []ScopedSink { return member.scoped }, RepeatInterval: time.Minute, MaxWait: time.Second}, id, member)
		member.InstallMap(current)
		c.members[id], current.Members = member, append(current.Members, clustermap.Member{Incarnation: id})
	}
	return c
}

// runTicks takes far less than the interval of repeats and queries.
func (c *testCluster) runTicks() {
	for range 10 {
		c.now += time.Millisecond
		c.members[1].Tick(c.now)
		c.members[2].Tick(c.now)
		for len(c.deliveries) > 0 {
			collections.TakeFirst(&c.deliveries)()
		}
	}
}

func TestBacklogOfOneScopeDelaysNoOther(t *testing.T) {
	for _, subscriberID := range []clustermap.Incarnation{1, 2} {
		c := newTestCluster()
		owner, member := c.members[1], c.members[subscriberID]
		full := member.subscribe(MaxBatchLength, "full:")
		backlog := append(owner.addEvents("nobody:", 2*MaxBatchLength), owner.addEvents("full:", 3*MaxBatchLength)...)
		c.runTicks()
		expected := append(owner.addEvents("a:", 2*MaxBatchLength), owner.addEvents("full:but:", 1)...)
		c.runTicks()

		working := member.subscribe(100*MaxBatchLength, "a:", "full:but:")
		c.runTicks()

		require.ElementsMatch(t, expected, working.keys)
		require.Len(t, full.keys, MaxBatchLength)
		require.Subset(t, backlog[2*MaxBatchLength:], full.keys)

		// The subscriber of a shorter prefix takes from every group under it.
		others := member.subscribe(100*MaxBatchLength, "f", "n")
		c.runTicks()
		require.ElementsMatch(t, backlog, append(others.keys, full.keys...))
		require.Equal(t, Stats{Pending: len(backlog) + len(expected), Created: uint64(len(backlog) + len(expected))}, owner.GetStats(c.now))
	}
}

func TestBacklogOfEventsDelaysNoOtherCohort(t *testing.T) {
	c := newTestCluster()
	owner := c.members[1]
	owner.addEvents("backlog", 4*MaxBatchLength)
	c.now += time.Second
	owner.AddEvent(clientapi.Event{Key: "unrelated"}, 1, c.now)
	owner.MarkCommitted("unrelated")
	sink := &testSink{capacity: MaxBatchLength}
	owner.sinks[0].Sink = sink

	owner.Tick(c.now)

	require.Len(t, sink.keys, MaxBatchLength)
	require.Contains(t, sink.keys, "unrelated")
}
