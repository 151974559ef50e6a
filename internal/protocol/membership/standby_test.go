package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// M30.
func TestLossOfDataMakesStandbyNeedFullCopy(t *testing.T) {
	c := newCluster(t, 1, 12, func(*Config) {})
	settings := clustermap.Settings{ClusterID: testClusterID, PartitionCount: 8, InitialNodeCount: 12, FirstHomeTerm: 1, AwaitedBackup: clustermap.StandbyBackupID}
	require.NoError(t, CreateCluster(c.nodes[0].newConfig(), settings, c.listFirstNames(len(c.nodes)), c.nodes[0]))
	c.startAll()
	c.waitUntilPlacedAndStable()
	sendReport := func(position string) {
		state := clustermap.MirrorState{SourceID: "source", CopyEpoch: 1, CopyID: 1, Position: position, CompleteAt: 1}
		c.listRunning()[0].layer.RequestSettings(SettingsRequest{Mirror: &clustermap.MirrorReport{MirrorState: state}})
		c.run(time.Second)
	}
	sendReport("")
	sendReport("position")
	require.Equal(t, "position", c.latestMap.Settings.Standby.Position)

	crashed, _ := c.crashVotersOfPartition()
	for _, node := range crashed {
		require.NoError(t, removeNode(c, c.listPlainMembers()[0], node.name, clientapi.AcceptDataLoss))
	}
	sendReport("later position")
	require.Equal(t, clustermap.MirrorState{SourceID: "source", CopyEpoch: 2}, c.latestMap.Settings.Standby.MirrorState)
}
