package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The expected value comes from the release that wrote format 4.
func TestFingerprintOfFormat4IsUnchanged(t *testing.T) {
	operations := []record.Operation{
		record.AcceptAnyRevision(), record.Set("value", 1).With(record.IfAbsent), record.ReadFields([]string{"a"}).WithLabel("hmget", []string{"a"}),
	}
	require.Equal(t, fingerprint{shape: 0xb06b2dfb, arguments: 0x8a38fa00}, new(Layer).computeFingerprint(operations, 4))
}

func TestRepeatAfterUpgradeReturnsFirstResult(t *testing.T) {
	c := newTestCluster(t)
	c.setFormat(4)
	set := record.Set("value", 0).With(record.IfAbsent)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("id", set, record.Get())))
	c.setFormat(wire.Version)

	require.True(t, c.requireSuccess(c.call(nodeB, makeRequestWithID("id", set, record.Get().WithLabel("get", nil)))).Results[0].Applied)
}

func TestDerivedArgumentsDoNotCoverResultFormat(t *testing.T) {
	guard := record.RequireRevision(versioned.Version{})
	plainRead := record.ReadQueue(0, 1).WithLabel("roam.readqueue", nil)
	cursorRead := record.ReadQueueWithID(record.Cursor{}, 1).WithLabel("roam.readqueue", []string{"WITHCURSORS"})
	for _, format := range []uint32{4, wire.Version} {
		for _, pair := range [][2]record.Operation{
			{plainRead, cursorRead},
			{cursorRead, plainRead},
			{record.Set("a", 0), record.Set("a", 0).With(record.ReturnPrevious)},
			{record.Set("a", 0).With(record.ReturnPrevious), record.Set("a", 0)},
		} {
			c := newTestCluster(t)
			c.setFormat(format)
			c.requireSuccess(c.call(nodeA, makeRequestWithID("id", guard, pair[0])))
			require.ErrorIs(t, c.call(nodeA, makeRequestWithID("id", guard, pair[1])).Err, clientapi.ErrRequestIDReused)
		}
	}
}

func makeLabeledRequest(label string) Request {
	request := makeRequestWithID("id", record.Set("value", 0).With(record.IfAbsent), record.ReadString(0).WithLabel(label, nil))
	request.KeepsOwner = true
	return request
}

func TestFormat4RunsRequestWithIDWithoutViews(t *testing.T) {
	for _, receiver := range []clustermap.Incarnation{nodeA, nodeB} {
		c := newTestCluster(t)
		c.setFormat(4)
		c.acquire(nodeA)
		c.execute(nodeA, record.SetField("a", "1"))

		result := c.requireSuccess(c.call(receiver, makeRequestWithID("id", record.ReadString(0).WithLabel("mget", nil)))).Results[0]

		require.Equal(t, record.TypeHash, result.Record().Type())
	}
}

func TestRaceFormatRisesDuringForwardOfFirstRun(t *testing.T) {
	c := newTestCluster(t)
	c.setFormat(4)
	c.acquire(nodeA)
	first := c.submit(nodeB, makeLabeledRequest("mget"))
	c.setFormat(wire.Version)
	c.runUntilIdle()

	require.Equal(t, c.requireSuccess(first).Results, c.requireSuccess(c.call(nodeC, makeLabeledRequest("mget"))).Results)
}

func TestRaceFormatRisesDuringForwardOfRepeat(t *testing.T) {
	c := newTestCluster(t)
	c.setFormat(4)
	c.acquire(nodeA)
	repeat := c.submit(nodeB, makeLabeledRequest("mget"))
	c.setFormat(wire.Version)
	first := c.requireSuccess(c.call(nodeA, makeLabeledRequest("mget")))

	require.ErrorIs(t, repeat.Err, clientapi.ErrUnavailable)
	require.Equal(t, first.Results, c.requireSuccess(c.call(nodeB, makeLabeledRequest("mget"))).Results)
	require.ErrorIs(t, c.call(nodeB, makeLabeledRequest("other")).Err, clientapi.ErrRequestIDReused)
}

func TestFailedViewAbortsAcquireWithIDInFormat4(t *testing.T) {
	c := newTestCluster(t)
	c.setFormat(4)
	holder := c.acquire(nodeA)
	c.execute(nodeA, record.Set("string", 0))
	for _, receiver := range []clustermap.Incarnation{nodeB, nodeC} {
		request := makeRequestWithID("id", record.ReadHash().WithLabel("hgetall", nil).With(record.MustSucceed), record.Delete())
		request.Action = clientapi.Acquire

		done := c.call(receiver, request)

		require.Nil(t, done.Handle)
		require.ErrorIs(t, done.Results[1].Err(), record.ErrWrongType)
	}
	require.Equal(t, clientapi.NotLost, holder.LossReason())
}
