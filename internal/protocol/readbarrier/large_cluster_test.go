package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	tripleCount  = 160
	tickInterval = 10 * time.Millisecond
)

// newLargeFixture has a partition on each of tripleCount triples, and a log whose holders 2 and 3 are late.
func newLargeFixture() *fixture {
	large := newMap()
	for index := range clustermap.Incarnation(tripleCount) {
		first := 10 + 3*index
		set := makeSet(first, first+1, first+2)
		large.Partitions = append(large.Partitions, newMap(set).Partitions[0])
		for _, incarnation := range set {
			large.Members = append(large.Members, clustermap.Member{Incarnation: incarnation})
		}
	}
	large.Logs = []clustermap.Log{{ID: clustermap.LogID{Owner: owner}, Holders: listReplicas(makeSet(owner, 2, 3))}}
	f := newFixture(large)
	f.joinAndSend(0, f.TakeTicket())
	f.tick(minTimeout)
	return f
}

// readAll runs a read of each partition in every tick of duration, and returns the number of requests to voters.
func (f *fixture) readAll(duration time.Duration) (requestCount int) {
	clear(f.sent)
	for range duration / tickInterval {
		for partition := range clustermap.PartitionID(tripleCount) {
			if ticket := f.TakeTicket(); f.joinAndSend(partition, ticket) == nil {
				f.RequestTicket(partition, ticket)
			}
		}
		f.tick(tickInterval)
	}
	for witness, requests := range f.sent {
		if witness > 3 {
			requestCount += len(requests)
		}
	}
	return requestCount
}

// O26
func TestOwnerWithoutAnswersAsksFewVoters(t *testing.T) {
	f := newLargeFixture()
	require.Less(t, f.readAll(tickInterval), 2*maxAskedWitnesses)
	f.readAll(time.Minute)
	require.Less(t, f.readAll(10*time.Second), 10*50)
	require.GreaterOrEqual(t, len(f.sent[2]), int(10*time.Second/maxRetryInterval)-1, "a holder is asked as often as ever")
}

// O26
func TestDeadVotersDoNotKeepReadsFromOthers(t *testing.T) {
	f := newLargeFixture()
	f.readAll(tickInterval)
	const last = tripleCount - 1
	require.Nil(t, f.JoinRound(last, f.TakeTicket()))
	f.tick(maxAskedTime)
	require.NotNil(t, f.JoinRound(last, f.TakeTicket()))
}

func BenchmarkInstallMap(b *testing.B) {
	const partitionCount = 4096
	f := newLargeFixture()
	large := f.GetQuorums().clusterMap
	for index := len(large.Partitions); index < partitionCount; index++ {
		large.Partitions = append(large.Partitions, new(*large.Partitions[index%tripleCount]))
	}
	b.ReportAllocs()
	for b.Loop() {
		f.InstallMap(large, owner)
	}
}

func BenchmarkTick(b *testing.B) {
	f := newLargeFixture()
	for b.Loop() {
		f.Tick()
	}
}
