package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

// noticeCluster has a handle on nodeA that reads its record at each notice.
type noticeCluster struct {
	*testCluster
	handle *Handle
	values []string
}

func newNoticeCluster(t *testing.T) *noticeCluster {
	c := &noticeCluster{testCluster: newTestCluster(t)}
	c.handle = c.requireSuccess(c.call(nodeA, c.makeAcquire())).GetHandle()
	return c
}

func (c *noticeCluster) makeAcquire() Request {
	return Request{
		Payload: &Acquire{Step: Step{Operations: []record.Operation{record.Set("0", 0)}}, OnChange: func(changed *Handle) {
			current, _ := changed.Read()
			c.values = append(c.values, current.Value())
		}},
	}
}

func TestNoticeFollowsOnlyChangesOfOthers(t *testing.T) {
	c := newNoticeCluster(t)
	c.requireSuccess(c.call(nodeA, makeFencedRequest(c.handle, record.Increment(1))))
	c.execute(nodeB, record.Get())
	c.execute(nodeB, record.CompareAndSwap("other", "value"))
	require.Empty(t, c.values)

	c.execute(nodeA, record.Increment(1))
	c.execute(nodeB, record.Increment(1))
	c.requireSuccess(c.call(nodeA, makeFencedRequest(c.handle, record.Set("expiring", 100))))
	c.runFor(time.Second)
	c.hint(nodeB)
	require.Equal(t, []string{"2", "3", ""}, c.values)
}

func TestRaceOutsideWriteRunsDuringCommit(t *testing.T) {
	c := newNoticeCluster(t)
	c.submit(nodeA, makeFencedRequest(c.handle, record.Increment(1)))
	c.submit(nodeA, makeRequest(record.Increment(1)))
	c.submit(nodeA, makeRequest(record.Increment(1)))
	c.step(0)
	require.Empty(t, c.values)

	c.submit(nodeA, makeRequest(record.Increment(1)))
	c.runUntilIdle()
	require.Equal(t, []string{"3", "4"}, c.values)
}

func TestRaceOutsideWriteSharesCommitWithAcquire(t *testing.T) {
	c := &noticeCluster{testCluster: newTestCluster(t)}
	c.submit(nodeA, c.makeAcquire())
	c.submit(nodeA, makeRequest(record.Increment(1)))
	c.runUntilIdle()

	require.Equal(t, []string{"1"}, c.values)
}

func TestRaceOutsideWriteRunsDuringExpulsion(t *testing.T) {
	c := newNoticeCluster(t)
	c.expel(nodeA)
	c.execute(nodeB, record.Increment(1))
	c.rejoin(nodeA)
	c.runFor(time.Second)

	require.Equal(t, []string{"1"}, c.values)
}

func TestLocateNamesTokenOfCurrentHandle(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	located := c.submit(nodeC, Request{Payload: &Locate{}})
	c.intercept(kindHolderAnswer)
	c.runFor(time.Second)
	require.Equal(t, handle.Token(), c.requireSuccess(located).AsLocate().Location.Token)

	c.requireSuccess(c.call(nodeA, makeRelease(handle)))
	require.Equal(t, nodeA, c.locate().Owner)
	require.Zero(t, c.locate().Token)
}
