package owner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// makeOverwrite returns a repair that was created now. It deletes the record if value is empty.
func (c *testCluster) makeOverwrite(epoch int64, counter uint64, value string) Request {
	var source record.Record
	if value != "" {
		source = source.WithValue(value)
	}
	stamp := record.Stamp{Epoch: epoch, Version: versioned.Version{Sequence: 1, Counter: counter}}
	return makeRequest(record.RequireNewerStamp(stamp, c.now.UnixMilli()), record.Repair(source))
}

func (c *testCluster) runOverwrite(id clustermap.Incarnation, request Request) error {
	return c.requireSuccess(c.callWithTicks(id, request)).GetResults()[1].Err()
}

func TestOverwriteNeverGoesBack(t *testing.T) {
	c := newTestCluster(t)
	require.NoError(t, c.runOverwrite(nodeA, c.makeOverwrite(2, 5, "second")))
	c.expel(nodeA)
	for _, older := range []Request{c.makeOverwrite(2, 4, "first"), c.makeOverwrite(1, 9, "first"), c.makeOverwrite(2, 0, "")} {
		require.ErrorIs(t, c.runOverwrite(nodeB, older), record.ErrSuperseded)
		require.Equal(t, "second", c.execute(nodeB, record.Get()).Value)
	}
	require.NoError(t, c.runOverwrite(nodeB, c.makeOverwrite(3, 0, "third")))
	require.Equal(t, "third", c.execute(nodeB, record.Get()).Value)
}

func TestRepeatedRepairKeepsLaterWriteOfHolder(t *testing.T) {
	c, noticeCount := newTestCluster(t), 0
	handle := c.requireSuccess(c.call(nodeA, Request{Payload: &Acquire{OnChange: func(*Handle) { noticeCount++ }}})).GetHandle()
	repair := c.makeOverwrite(1, 0, "saved")
	require.NoError(t, c.runOverwrite(nodeB, repair))
	require.Equal(t, 1, noticeCount)
	c.requireSuccess(c.call(nodeA, makeFencedRequest(handle, record.Append(" and later"))))

	result := c.requireSuccess(c.call(nodeB, repair)).GetResults()[1]
	require.Equal(t, record.Result{Failure: record.FailureSuperseded, Found: true}, result)
	require.Equal(t, "saved and later", c.requireSuccess(c.call(nodeA, makeFencedRequest(handle, record.Get()))).GetResults()[0].Value)
	require.Equal(t, 1, noticeCount)
	require.Greater(t, c.acquire(nodeB).Token(), handle.Token())
}

func TestFailedOverwriteStoresNoStamp(t *testing.T) {
	c := newTestCluster(t)
	malformed := c.makeOverwrite(1, 1, "value")
	malformed.GetOperations()[1] = record.Repair("malformed")
	require.ErrorIs(t, c.runOverwrite(nodeA, malformed), record.ErrInvalidOperation)
	require.NoError(t, c.runOverwrite(nodeA, c.makeOverwrite(1, 1, "value")))
}

func TestLateOverwriteDoesNotBringBackDeletedRecord(t *testing.T) {
	for delay, isPurged := range map[time.Duration]bool{100 * time.Second: false, 5 * time.Minute: true} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := newTestCluster(t)
			late := c.makeOverwrite(1, 1, "deleted")
			require.NoError(t, c.runOverwrite(nodeA, c.makeOverwrite(1, 2, "")))
			require.Equal(t, isPurged, c.purgeIfDue(delay))

			require.Error(t, c.runOverwrite(nodeB, late))
			require.False(t, c.execute(nodeB, record.Get()).Found)
		})
	}
}

func TestForgottenStampProtectsAfterTimeGoesBack(t *testing.T) {
	c := newTestCluster(t)
	late, createdAt := c.makeOverwrite(1, 1, "first"), c.now.Cluster
	require.NoError(t, c.runOverwrite(nodeA, c.makeOverwrite(1, 2, "second")))
	c.runFor(5 * time.Minute)
	c.acquire(nodeA)
	require.Zero(t, decodeMetadata(c.stored[testKey].Metadata).Stamp)

	c.now.Cluster = createdAt
	require.ErrorIs(t, c.runOverwrite(nodeA, late), record.ErrOutdated)
}

func TestOverwriteMustBeRecent(t *testing.T) {
	for offset, expected := range map[time.Duration]error{-121 * time.Second: record.ErrOutdated, -119 * time.Second: nil, 9 * time.Second: nil, 11 * time.Second: record.ErrOutdated} {
		c := newTestCluster(t)
		guard := record.RequireNewerStamp(record.Stamp{Epoch: 1}, c.now.UnixMilli()+offset.Milliseconds())
		require.ErrorIs(t, c.runOverwrite(nodeA, makeRequest(guard, record.Repair(""))), expected, offset)
	}
}
