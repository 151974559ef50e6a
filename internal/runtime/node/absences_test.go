package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestNodeWithoutHTTPPortRecordsRemoval(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	address := cluster.Internal(1).Address()
	for name, expected := range map[string]bool{"absent": true, cluster.Config(2).Name: false} {
		// The topic is literal, because earlier releases send it too.
		replies := query.Send[bool](t.Context(), cluster.Internal(0).Queries(), query.Request{Topic: "removal", Argument: name, Addresses: []string{address}})
		require.Equal(t, &expected, replies[address], name)
	}
}
