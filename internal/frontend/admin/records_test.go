package admin_test

import (
	"math"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRecordThatExpiresAfterYear9999IsReadable(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	client := newClient(t, admin.ClientConfig{Address: startServer(t, cluster, admin.Config{}).Address()})

	// The first results from an EXPIREAT that is given milliseconds.
	for _, expiresAt := range []int64{1000 * time.Now().UnixMilli(), math.MaxInt64} {
		request := node.Request{
			Key:     "key",
			Payload: &node.Execute{Step: node.Step{Operations: []record.Operation{record.Set("value", expiresAt).With(record.AbsoluteTime)}}},
		}
		require.NoError(t, node.From(cluster.Node(0)).Execute(t.Context(), &request))
		stored, err := client.GetRecord(t.Context(), url.Values{"key": {"key"}})
		require.NoError(t, err)
		require.EqualValues(t, "value", *stored.Value)
		require.Equal(t, 9999, stored.ExpiresAt.Year())
	}
}

func TestRemovedQueueIsNotShown(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	client := newClient(t, admin.ClientConfig{Address: startServer(t, cluster, admin.Config{}).Address()})
	session, err := cluster.Node(0).Acquire(t.Context(), "key")
	require.NoError(t, err)

	for _, test := range []struct {
		changes  []roamkv.Change
		expected admin.Record
	}{
		{[]roamkv.Change{roamkv.Enqueue("entry"), roamkv.TrimQueueThrough(roamkv.QueueEnd())}, admin.Record{Queue: &admin.Queue{LastSequence: 1}}},
		{[]roamkv.Change{roamkv.Set("value")}, admin.Record{Value: new(admin.Text("value"))}},
		{[]roamkv.Change{roamkv.Set("")}, admin.Record{Value: new(admin.Text(""))}},
		{[]roamkv.Change{roamkv.Delete(), roamkv.SetField("a", "1")}, admin.Record{Fields: []admin.Field{{Name: "a", Value: "1"}}}},
	} {
		_, err = session.Apply(t.Context(), test.changes)
		require.NoError(t, err)
		stored, err := client.GetRecord(t.Context(), url.Values{"key": {"key"}})
		require.NoError(t, err)
		test.expected.Key = "key"
		require.Equal(t, test.expected, stored)
	}
}
