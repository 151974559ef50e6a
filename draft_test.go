package roamkv_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/roamkvtest"
)

func TestDeleteInDraftKeepsIdleTimeoutOnlyUnderHandle(t *testing.T) {
	node, ctx := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0), t.Context()
	for _, isHeld := range []bool{false, true} {
		key := fmt.Sprint("held:", isHeld)
		handle, _, err := node.AcquireAndApply(ctx, key, []roamkv.Change{roamkv.Set("old"), roamkv.ExpireWhenIdle(time.Hour)})
		require.NoError(t, err)
		if !isHeld {
			require.NoError(t, handle.Release(ctx))
		}
		require.NoError(t, node.Update(ctx, key, func(draft *roamkv.Draft) error {
			draft.Apply(roamkv.Delete(), roamkv.Set("new"))
			return nil
		}))
		require.NoError(t, handle.Release(ctx))

		stored, err := node.Get(ctx, key)
		require.NoError(t, err)
		require.Equal(t, "new", stored.Value())
		require.Equal(t, isHeld, !stored.ExpiresAt().IsZero(), key)
	}
}
