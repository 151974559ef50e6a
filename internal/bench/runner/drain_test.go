package runner

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/roamkvtarget"
)

// slowDrainTarget gives the first process of node 3 a slow drain, and reads by key that never finish.
type slowDrainTarget struct{ roamkvtarget.Target }

func (s slowDrainTarget) Connect(plan *target.Plan, node int) (target.Client, error) {
	_, statErr := os.Stat(plan.GetNodeDirectory(node))
	client, err := s.Target.Connect(plan, node)
	if node == 3 && errors.Is(statErr, fs.ErrNotExist) {
		client = slowDrainClient{client}
	}
	return client, err
}

type slowDrainClient struct{ target.Client }

// Drain outlasts restart_after_s, at which the node's schedule ends.
func (slowDrainClient) Drain(context.Context) error {
	time.Sleep(300 * time.Millisecond)
	return nil
}

func (c slowDrainClient) SelectKey(key string) target.Record {
	return unreadableRecord{c.Client.SelectKey(key)}
}

type unreadableRecord struct{ target.Record }

// Read fails the run if only the timeout of the whole traffic ends it.
func (unreadableRecord) Read(ctx context.Context) (target.Contents, error) {
	<-ctx.Done()
	if cause := context.Cause(ctx); errors.Is(cause, context.DeadlineExceeded) {
		return target.Contents{}, cause
	}
	return target.Contents{}, target.ErrUnavailable
}

func TestPendingOperationDoesNotDelayRestartAfterSlowDrain(t *testing.T) {
	config := newConfig(t, `{"at_s": 1, "action": "drain", "nodes": [3], "restart_after_s": 0.01}`)
	config.TargetName = "slow-drain"
	config.Workload.RemoteOpFraction = 0.5
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Positive(t, result.UnfinishedOps, "the reads by key")
}
