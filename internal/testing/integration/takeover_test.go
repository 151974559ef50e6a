package integration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// countedRecord is a record whose every acquire increments a field. It is large
// enough for those writes to be patches.
type countedRecord struct {
	key, padding string

	mutex sync.Mutex
	// tokensByCount has the token of each successful acquire, by the count that it found.
	tokensByCount map[int]uint64
	unknownCount  int
}

func (r *countedRecord) parseCount(found roamkv.Record) (int, error) {
	if padding, _ := found.Field("padding"); padding != r.padding {
		return 0, fmt.Errorf("the padding of %s differs from the one that was written", r.key)
	}
	count, _ := found.Field("count")
	return strconv.Atoi(count)
}

// acquireOnce returns an error only for a result that no fault can explain.
func (r *countedRecord) acquireOnce(ctx context.Context, node *roamkv.Node) error {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	handle, previous, err := node.AcquireAndApply(ctx, r.key, []roamkv.Change{roamkv.Increment("count", 1)})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case errors.Is(err, roamkv.ErrOutcomeUnknown):
		r.unknownCount++
		return nil
	case errors.Is(err, roamkv.ErrUnavailable):
		return nil
	case err != nil:
		return err
	}
	count, err := r.parseCount(previous)
	if _, isRepeated := r.tokensByCount[count]; isRepeated {
		return errors.Join(err, fmt.Errorf("two acquires of %s found the count %d", r.key, count))
	}
	r.tokensByCount[count] = handle.Token()
	return err
}

func (r *countedRecord) checkCount(t *testing.T, node *roamkv.Node) {
	found, err := node.Get(t.Context(), r.key)
	require.NoError(t, err)
	count, err := r.parseCount(found)
	require.NoError(t, err)
	require.LessOrEqual(t, count, len(r.tokensByCount)+r.unknownCount, "an acquire was applied twice or despite its refusal")
	var previousToken uint64
	for _, foundCount := range slices.Sorted(maps.Keys(r.tokensByCount)) {
		require.Less(t, foundCount, count, "an acquire was lost")
		require.Greater(t, r.tokensByCount[foundCount], previousToken)
		previousToken = r.tokensByCount[foundCount]
	}
}

// Each round ends with a restart of all nodes, so its check loads the records
// from replayed chains of patches.
func TestCompetingAcquiresApplyTheirChangesExactlyOnce(t *testing.T) {
	const roundCount, acquiresPerClient = 2, 40
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 4}), t.Context()
	var records []*countedRecord
	for _, repeatCount := range []int{100, 1000, 30_000} {
		added := &countedRecord{key: fmt.Sprint("key-", repeatCount), padding: strings.Repeat("padding ", repeatCount), tokensByCount: map[int]uint64{}}
		_, _, err := cluster.Node(0).AcquireAndApply(ctx, added.key, []roamkv.Change{roamkv.SetField("count", "0"), roamkv.SetField("padding", added.padding)})
		require.NoError(t, err)
		records = append(records, added)
	}
	for round := range roundCount {
		isolated := round % cluster.Len()
		var clients errgroup.Group
		for index := range cluster.Len() * len(records) {
			nodeIndex, used := index%cluster.Len(), records[index/cluster.Len()]
			clients.Go(func() (err error) {
				for step := 0; step < acquiresPerClient && err == nil; step++ {
					if index == isolated && step == acquiresPerClient/2 {
						cluster.Isolate(isolated)
					} else if index == isolated && step == acquiresPerClient/2+10 {
						cluster.Heal(isolated)
					}
					err = used.acquireOnce(ctx, cluster.Node(nodeIndex))
				}
				return err
			})
		}
		require.NoError(t, clients.Wait())
		cluster.StopAll()
		cluster.RestartAll()
		cluster.WaitUntilSettled()
		for _, checked := range records {
			checked.checkCount(t, cluster.Node(isolated))
		}
	}
}

// Delayed syncs make some acquires time out after their writes, on a machine of any speed.
func TestStormOfFailedAcquiresCausesNoEvent(t *testing.T) {
	const acquireCount, timeout, gracePeriod = 30_000, 200 * time.Millisecond, time.Second
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	node := cluster.Node(0)
	events := subscribeToEvents(t, node)
	options := []roamkv.AcquireOption{roamkv.WithHolderLossEvent("will"), roamkv.WithGracePeriod(gracePeriod)}
	var callers sync.WaitGroup
	var unknownCount atomic.Int64
	cluster.Internal(0).SetSyncHook(func() error { time.Sleep(timeout); return nil })
	for index := range acquireCount {
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if _, err := node.Acquire(ctx, strconv.Itoa(index), options...); errors.Is(err, roamkv.ErrOutcomeUnknown) {
				unknownCount.Add(1)
			}
		})
	}
	callers.Wait()
	cluster.Internal(0).SetSyncHook(func() error { return nil })
	t.Logf("%d acquires failed after their writes", unknownCount.Load())

	last, err := node.Acquire(t.Context(), "last", options[0], roamkv.WithGracePeriod(2*gracePeriod))
	require.NoError(t, err)
	last.Detach()
	require.Equal(t, "last", receiveValue(t, events).Key)
}
