package owner

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

func makeAcquireWithID(id string, change record.Operation) Request {
	return Request{Payload: &Acquire{Step: Step{RequestID: id, Operations: []record.Operation{record.Read(), change}}}}
}

func TestReconnectsWithIDsDoNotFillRequestLog(t *testing.T) {
	const reconnectCount = 20
	c := newTestCluster(t)
	c.execute(nodeA, record.SetField("payload", strings.Repeat("v", record.DefaultMaxBytes/2)))

	for index := range reconnectCount {
		c.requireSuccess(c.call(nodeA+clustermap.Incarnation(index%2), makeAcquireWithID(strconv.Itoa(index), record.IncrementField("count", 1))))
	}

	require.Less(t, len(c.stored[testKey].Log.Data), reconnectCount*200)
}

// The repeat returns the record without that write.
func TestRepeatedAcquireNotifiesOfEarlierWrite(t *testing.T) {
	c := newTestCluster(t)
	noticeCount := 0
	request := makeAcquireWithID("id", record.SetField("state", "connected"))
	c.requireSuccess(c.call(nodeA, request))
	c.execute(nodeC, record.Enqueue("message"))

	request.AsAcquire().OnChange = func(*Handle) { noticeCount++ }
	c.requireSuccess(c.call(nodeB, request))

	require.Equal(t, 1, noticeCount)
}

func drawChange(random *rand.Rand) record.Operation {
	text := strings.Repeat(strconv.Itoa(random.Int()), 1+random.IntN(100))
	if random.IntN(20) == 0 {
		return record.Delete()
	}
	changes := []record.Operation{
		record.SetField(strconv.Itoa(random.IntN(4)), text), record.IncrementField("count", 1), record.GetType(),
		record.Enqueue(text[:15]), record.TrimQueueThrough(record.EndCursor), record.SetExpiry(3000), record.SetIdleTimeout(2000),
		record.AcquireLock(strconv.Itoa(random.IntN(8)), strings.Repeat("h", 200), 60_000),
	}
	return changes[random.IntN(len(changes))]
}

func TestRepeatReturnsRecordThatFirstRunRead(t *testing.T) {
	for seed := range uint64(20) {
		maxLogBytes := 8 << 10 << (seed % 4 * 2)
		c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes, config.GracePeriod = maxLogBytes, time.Second })
		random := rand.New(rand.NewPCG(seed, 0))
		drawNode := func() clustermap.Incarnation { return nodeA + clustermap.Incarnation(random.IntN(3)) }
		firstRuns := map[int]*testRequest{}
		for index := range 200 {
			request := makeAcquireWithID(strconv.Itoa(index), drawChange(random))
			switch random.IntN(6) {
			case 0:
			case 1:
				request.Payload = &Execute{Step: *request.GetStep()}
			default:
				request = makeRequest(request.GetOperations()...)
			}
			if first := c.call(drawNode(), request); first.Err == nil && first.GetRequestID() != "" {
				firstRuns[index] = first
			}
			c.nodes[drawNode()].EvictRecords([]string{testKey})
			c.tick(time.Second)
			c.runUntilIdle()

			if first := firstRuns[index-random.IntN(30)]; first != nil {
				repeat := c.requireSuccess(c.call(drawNode(), makeRequestWithID(first.GetRequestID(), first.GetOperations()...)))
				require.Equal(t, first.GetResults(), repeat.GetResults(), "seed %d", seed)
			}
			require.Less(t, len(c.stored[testKey].Log.Data), maxLogBytes*4/3, "seed %d", seed)
		}
	}
}
