package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// slowStatusNode delays the description that precedes a survey, and counts the surveys.
type slowStatusNode struct {
	observedNode
	hasDelayed  bool
	surveyCount int
}

func (n *slowStatusNode) Status() monitor.Status {
	if !n.hasDelayed {
		n.hasDelayed = true
		time.Sleep(monitor.TrafficInterval + queryTimeout + minPauseDuration)
	}
	return n.observedNode.Status()
}

func (n *slowStatusNode) Queries() *query.Exchange {
	n.surveyCount++
	return n.observedNode.Queries()
}

func TestSlowDescriptionRepeatsNoSurvey(t *testing.T) {
	t.Parallel()
	server, _ := startServerWithSmallBudget(t, testcluster.Start(t, testcluster.Options{Nodes: 1}))
	// A real pause of the test rightly repeats a survey.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		node := &slowStatusNode{observedNode: server.node}
		(&Server{node: node, monitor: server.monitor, controller: server.controller}).surveyNodes()
		require.True(t, node.hasDelayed)
		require.Equal(t, 1, node.surveyCount)
	}, testcluster.Timeout, testcluster.PollInterval)
}
