package integration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/roamkvtest"
)

func TestDeleteKeepsIdleTimeoutOnlyUnderHandle(t *testing.T) {
	cluster, ctx := roamkvtest.Start(t, roamkvtest.Options{}), t.Context()
	node := cluster.Node(0)
	deletions := map[string]func(key string) error{
		"Node.Delete": func(key string) error { _, err := node.Delete(ctx, key); return err },
		"Draft.Apply": func(key string) error {
			return node.Update(ctx, key, func(draft *roamkv.Draft) error { draft.Apply(roamkv.Delete(), roamkv.Set("new")); return nil })
		},
		"Draft.Delete": func(key string) error {
			return node.Update(ctx, key, func(draft *roamkv.Draft) error { draft.Delete(); return nil })
		},
	}
	for _, state := range []string{"held", "released", "detached", "crashed"} {
		handles := map[string]*roamkv.Handle{}
		for name := range deletions {
			changes := []roamkv.Change{roamkv.Set("old"), roamkv.ExpireWhenIdle(time.Hour)}
			handle, _, err := cluster.Node(1).AcquireAndApply(ctx, fmt.Sprint(name, " ", state), changes)
			require.NoError(t, err)
			switch handles[name] = handle; state {
			case "released":
				require.NoError(t, handle.Release(ctx))
			case "detached":
				handle.Detach()
			}
		}
		if state == "crashed" {
			cluster.Stop(1)
		}
		for name, handle := range handles {
			require.NoError(t, deletions[name](handle.Key()))
			require.NoError(t, node.Set(ctx, handle.Key(), "new"))
			require.NoError(t, acquireHandle(t, node, handle.Key()).Release(ctx)) // starts any idle expiry
			require.Equal(t, state == "held", !getRecord(t, node, handle.Key()).ExpiresAt().IsZero(), handle.Key())
		}
	}
}
