package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestNodeWithoutHTTPPortRecordsRemoval(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	address := cluster.Internal(1).Address()
	for name, expected := range map[string]bool{"absent": true, cluster.Config(2).Name: false} {
		// The topic is literal, because the previous release sends it too.
		replies := query.Send[bool](t.Context(), cluster.Internal(0).Queries(), query.Request{Topic: "removal", Argument: name, Addresses: []string{address}})
		require.Equal(t, &expected, replies[address], name)
	}
}

// The message of a removal can overtake the map that expels the node.
func TestRemovalThatPrecedesMapIsRecorded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	receiver, name := cluster.Internal(0), cluster.Config(2).Name
	// A tick is pending after each call that has waited, so the calls then leave no gap.
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	require.False(t, receiver.ReportRemoval(name), "the node is running")
	stopping := cluster.Node(2)
	var closer sync.WaitGroup
	defer closer.Wait()

	closer.Go(func() { assert.NoError(t, stopping.Close()) })
	for !receiver.ReportRemoval(name) {
		<-ticker.C
		require.NotNil(t, receiver.Map().FindMemberByName(name), "the expulsion has followed an ignored removal")
	}
}
