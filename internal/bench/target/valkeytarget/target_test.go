package valkeytarget

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

func TestSlotsMatchTheClusterSpecification(t *testing.T) {
	require.Equal(t, 0x31C3, computeSlot("123456789"))
	for shardCount := 1; shardCount <= 24; shardCount++ {
		for slot := range slotCount {
			index := slot * shardCount / slotCount
			if slot < getFirstSlot(index, shardCount) || slot >= getFirstSlot(index+1, shardCount) {
				t.Fatalf("slot %d is outside the range of shard %d of %d", slot, index, shardCount)
			}
		}
	}
}

// startCluster returns three shards of three copies each, and a client.
func startCluster(ctx context.Context, t *testing.T) (target.Deployment, *client) {
	t.Helper()
	if _, err := exec.LookPath("valkey-server"); err != nil || testing.Short() {
		t.Skip("starts valkey-server from PATH")
	}
	const nodeCount = 9
	port, err := freeport.Default.Reserve(1 + nodeCount*target.PortsPerNode)
	require.NoError(t, err)
	plan := &target.Plan{
		Workload: &workload.Workload{Nodes: nodeCount, NodesPerZone: 3, ValueBytes: workload.ByteRange{Max: 8}},
		Target:   "valkey", Interface: "embedded", Durability: "disk",
		Options:  map[string]string{"shards": "3", "replicas": "2", "node-timeout": "1s"},
		Machines: []target.Machine{{Host: "127.0.0.1", Port: port}}, ListenHost: "127.0.0.1",
		DataDirectory: t.TempDir(), CredentialsDirectory: t.TempDir(),
	}
	_, err = credentials.Create(plan.CredentialsDirectory)
	require.NoError(t, err)
	deployment, err := Target{}.Deploy(ctx, plan)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, deployment.Close()) })
	connected, err := Target{}.Connect(plan, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connected.Close()) })
	return deployment, connected.(*client)
}

func TestFencingSurvivesAFailover(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	deployment, connected := startCluster(ctx, t)
	acquire := func(generation uint64) (handle target.Handle) {
		require.NoError(t, peer.RetryUntilSuccess(ctx, func() (err error) {
			handle, err = connected.Acquire(ctx, "key", generation)
			return err
		}))
		return handle
	}
	replaced := acquire(1)
	require.NoError(t, replaced.Update(ctx, "first"))
	_, err := replaced.Increment(ctx)
	require.NoError(t, err)
	// Either replica may be elected, so both must have the writes.
	s := connected.newRecord("key").shard
	confirmedCount, err := decodeInteger(s.writes.Execute(ctx, []string{"WAIT", "2", "2000"}))
	require.NoError(t, err)
	require.EqualValues(t, 2, confirmedCount)

	require.NoError(t, deployment.BeginFault(&workload.Event{Action: workload.Kill}, s.servers[0].node))
	current := acquire(2)
	require.Greater(t, current.Token(), replaced.Token())
	contents, _ := current.(target.ContentsCarrier).TakeAcquiredContents()
	require.Equal(t, target.Contents{Payload: "first", Count: 1}, contents)

	_, err = connected.Acquire(ctx, "key", 1)
	require.ErrorIs(t, err, target.ErrStaleGeneration)
	_, incrementErr := replaced.Increment(ctx)
	_, readErr := replaced.Read(ctx)
	_, lockErr := replaced.Lock(ctx, "holder", time.Minute)
	for _, err := range []error{incrementErr, readErr, lockErr, replaced.Update(ctx, "second"), replaced.Delete(ctx)} {
		require.ErrorIs(t, err, target.ErrFenced)
	}
	unchanged, err := connected.SelectKey("key").Read(ctx)
	require.NoError(t, err)
	require.Equal(t, contents, unchanged)

	for _, payload := range []string{"third", ""} {
		takeover, err := connected.AcquireAndWrite(ctx, "key", 3, payload)
		require.NoError(t, err)
		require.Equal(t, contents, takeover.Previous)
		contents, err = takeover.Handle.Read(ctx)
		require.NoError(t, err)
	}
	require.Equal(t, target.Contents{Payload: "third", Count: 2}, contents)
}
