package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestLostLeaderAsksOnlyForNodesWithoutProcess(t *testing.T) {
	view := &ClusterView{Map: &clustermap.Map{}, SilentSince: map[clustermap.Incarnation]time.Time{3: {}, 4: {}, 5: {}}}
	var coordinators []clustermap.Coordinator
	for index, name := range []string{"a", "b", "c", "d", "e"} {
		view.Map.Members = append(view.Map.Members, clustermap.Member{Name: name, Incarnation: clustermap.Incarnation(index + 1)})
		coordinators = append(coordinators, clustermap.Coordinator{Name: name, IsRaftVoter: true})
	}
	reporter := Reporter{source: &Source{Name: "a"}}

	problem := reporter.describeLostLeader(view.WithAnswers([]string{"a", "b", "c", "d"}), coordinators)
	require.Equal(t, []string{"e"}, problem.Nodes)
	require.Contains(t, problem.Cause, "no answer from e.")

	problem = reporter.describeLostLeader(view.WithAnswers([]string{"a", "b", "c", "d", "e"}), coordinators)
	require.Contains(t, problem.Cause, "c, d, e run, but have not rejoined")
}
