package backup_test

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// acceptLoss deletes two of the three disks of cluster, and accepts that loss.
func acceptLoss(t *testing.T, cluster *testcluster.Cluster) {
	previousEpoch := cluster.Internal(2).Map().GetLossEpoch()
	cluster.StopAll()
	for index := range 2 {
		require.NoError(t, os.RemoveAll(cluster.Config(index).DataDir))
	}
	cluster.StartNodes(0, 1, 2)
	for index := range 2 {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.NoError(collect, cluster.Internal(0).RemoveNode(t.Context(), cluster.Config(index).Name, clientapi.AcceptDataLoss))
		}, 2*testcluster.Timeout, testcluster.PollInterval)
	}
	cluster.WaitUntilSettled()
	require.Eventually(t, func() bool { return cluster.Internal(2).Map().GetLossEpoch() > previousEpoch }, testcluster.Timeout, testcluster.PollInterval)
}

// K1520.
func TestTransferIntoClusterFailsAcrossLoss(t *testing.T) {
	t.Parallel()
	for name, backupID := range map[string]string{"restore": createEmptyBackupID(t), "import": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := backuptest.StartCluster(t, testcluster.Options{}, backupID)
			var address atomic.Value
			address.Store(serveHTTP(t, cluster.Node(2)))
			connection := startProxy(t, func() string { return address.Load().(string) }, forwardRequest)
			initialRun := &clustermap.RestoreRun{LossEpoch: cluster.Internal(2).Map().GetLossEpoch()}
			started, resumed := make(chan struct{}), make(chan struct{})
			var group errgroup.Group
			group.Go(func() error {
				_, err := backup.Load(t.Context(), connection, backupID, func(ctx context.Context, _ func(*bulk.Batch) error) error {
					close(started)
					select {
					case <-resumed:
					case <-ctx.Done():
					}
					return nil
				})
				return err
			})
			<-started
			acceptLoss(t, cluster)
			address.Store(serveHTTP(t, cluster.Node(2)))
			close(resumed)

			require.ErrorContains(t, group.Wait(), "may have lost writes")
			if backupID != "" {
				require.ErrorContains(t, cluster.Internal(2).EndRestore(t.Context(), initialRun), "may have lost writes")
			}
			must(backup.Load(t.Context(), connection, backupID, func(_ context.Context, send func(*bulk.Batch) error) error { return send(buildBatch("key")) }))(t)
			requireValues(t, cluster.Node(2), map[string]string{"key": "value"})
		})
	}
}

// K1517.
func TestMirrorKeepsLastCopyUntilLossIsAccepted(t *testing.T) {
	t.Parallel()
	ctx, source, standby := t.Context(), testcluster.Start(t, testcluster.Options{}), backuptest.StartStandby(t, testcluster.Options{Nodes: 1})
	require.NoError(t, source.Node(2).Set(ctx, "key", "value"))
	mirror := buildMirror(t, source.Node(2), standby.Node(0))
	initialTerms := must(mirror.Source.Client.GetTerms(ctx))(t)
	_, stop := startMirror(t, mirror)
	waitUntilMirrored(t, standby.Node(0))
	stop()
	acceptLoss(t, source)
	must(source.Node(2).Delete(ctx, "key"))(t)
	mirror.Source = backuptest.Connect(t, source.Node(2))
	lossEpoch := source.Internal(2).Map().GetLossEpoch()
	requireRefusal := func() {
		t.Helper()
		copyEpoch := standby.Internal(0).Map().Settings.Standby.CopyEpoch
		mirrorContext, cancel := context.WithTimeout(ctx, testcluster.Timeout)
		defer cancel()
		require.ErrorContains(t, mirror.Run(mirrorContext), "--accept-source-loss")
		require.Equal(t, copyEpoch, standby.Internal(0).Map().Settings.Standby.CopyEpoch)
	}

	requireRefusal()
	_, err := mirror.Source.Client.ReadPage(ctx, initialTerms, bulk.Cursor{EndPartition: 1})
	require.Equal(t, admin.CodeGap, getCode(t, err))

	// An interrupted copy leaves no position. The acceptance of another loss does not apply.
	report := clustermap.MirrorReport{MirrorState: standby.Internal(0).Map().Settings.Standby.MirrorState}
	report.CopyEpoch, report.Position = report.CopyEpoch+1, ""
	require.NoError(t, standby.Internal(0).ReportMirror(ctx, report))
	mirror.AcceptedLossEpoch = new(lossEpoch - 1)
	requireRefusal()

	mirror.AcceptedLossEpoch = &lossEpoch
	_, stop = startMirror(t, mirror)
	waitUntilMirrored(t, standby.Node(0))
	stop()
	require.Equal(t, lossEpoch, standby.Internal(0).Map().Settings.Standby.SourceLossEpoch)
	require.NoError(t, standby.Internal(0).Promote(ctx))
	requireValues(t, standby.Node(0), nil)
}

func TestRestoreWithMemoryDurabilityOutlastsRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	cluster := backuptest.StartCluster(t, testcluster.Options{Durability: roamkv.MemoryDurability}, createEmptyBackupID(t))
	run := &clustermap.RestoreRun{LossEpoch: cluster.Internal(0).Map().GetLossEpoch()}
	require.Equal(t, 1, bulk.WriteBatch(cluster.Internal(0), buildBatch("key"), bulk.Restore).WrittenCount)
	cluster.StopAll()
	cluster.RestartAll()
	cluster.WaitUntilSettled()
	require.NoError(t, cluster.Internal(0).EndRestore(ctx, run))
	requireValues(t, cluster.Node(0), map[string]string{"key": "value"})
}
