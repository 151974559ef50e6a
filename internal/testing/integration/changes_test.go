package integration

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/roamkvtest"
)

// followChanges passes each page after cursor to isLast, and returns the cursor of the one that it accepts.
func followChanges(t *testing.T, node *roamkv.Node, cursor string, isLast func(roamkv.ChangePage) bool) string {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for page, err := range node.Changes(ctx, cursor, roamkv.ChangeFilter{}) {
		if err != nil {
			require.ErrorIs(t, err, roamkv.ErrUnavailable)
		} else if isLast(page) {
			return page.Cursor
		}
	}
	require.FailNow(t, "the iteration of the changes has ended", ctx.Err())
	return ""
}

func takeChangeCursor(t *testing.T, node *roamkv.Node) string {
	return followChanges(t, node, "", func(roamkv.ChangePage) bool { return true })
}

func TestChangesContinueOnOtherNodeAndShowExpiry(t *testing.T) {
	t.Parallel()
	cluster, ctx := roamkvtest.Start(t, roamkvtest.Options{Partitions: 3}), t.Context()
	cursor, keys := takeChangeCursor(t, cluster.Node(0)), []string{"", "\xff"}
	for index := range 28 {
		keys = append(keys, fmt.Sprint(index))
	}
	value := strings.Repeat("v", 200_000) // so that the round has several pages
	for _, key := range keys {
		require.NoError(t, cluster.Node(0).Set(ctx, key, value))
	}
	require.NoError(t, cluster.Node(0).SetWithTTL(ctx, "expiring", "value", 50*time.Millisecond))

	latest := map[string]roamkv.RecordChange{}
	for pageCount := 0; len(latest) <= len(keys) || latest["expiring"].Record.Exists(); pageCount++ {
		cursor = followChanges(t, cluster.Node(pageCount%3), cursor, func(page roamkv.ChangePage) bool {
			for _, change := range page.Changes {
				require.GreaterOrEqual(t, change.Version, latest[change.Key].Version)
				latest[change.Key] = change
			}
			return len(page.Changes) > 0
		})
	}
	for _, key := range keys {
		require.Len(t, latest[key].Record.Value(), len(value))
	}
}

func TestChangesEndAtInvalidCursorAndAtClose(t *testing.T) {
	t.Parallel()
	node := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0)
	readUntilEnd := func(cursor string) (last error) {
		for _, last = range node.Changes(t.Context(), cursor, roamkv.ChangeFilter{}) {
			if last == nil {
				require.NoError(t, node.Close())
			}
		}
		return last
	}
	require.ErrorIs(t, readUntilEnd("1"), roamkv.ErrInvalidCursor)
	require.ErrorIs(t, readUntilEnd(takeChangeCursor(t, node)), roamkv.ErrUnavailable)
}

func TestFeedDoesNotRepeatWriteFromBeforeStepBackOfTime(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}), t.Context()
	cluster.RestartWithClusterTimeAhead(55 * time.Second)
	served := cluster.Node(0)
	require.NoError(t, served.Set(ctx, "earlier", "value"))
	step, err := cluster.Internal(0).PlanTimeStep()
	require.NoError(t, err)
	require.NoError(t, cluster.Internal(0).StepClusterTime(ctx, step))

	pageCount, changeCount := 0, 0
	followChanges(t, served, takeChangeCursor(t, served), func(page roamkv.ChangePage) bool {
		pageCount, changeCount = pageCount+1, changeCount+len(page.Changes)
		return pageCount == 5
	})
	require.Zero(t, changeCount)

	cursor := takeChangeCursor(t, served)
	require.NoError(t, served.Set(ctx, "earlier", "later value"))
	followChanges(t, served, cursor, func(page roamkv.ChangePage) bool {
		require.WithinDuration(t, time.Now(), page.Watermark, testcluster.Timeout)
		for _, change := range page.Changes {
			require.Equal(t, "later value", change.Record.Value())
			require.WithinDuration(t, time.Now(), change.Time, testcluster.Timeout)
		}
		return len(page.Changes) > 0
	})
}
