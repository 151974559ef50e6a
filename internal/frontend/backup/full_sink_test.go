package backup_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// fullSink is a standby with full disks: a write of a record waits until a deletion has freed space.
type fullSink struct {
	following, blocked, freed             chan struct{}
	followingOnce, blockedOnce, freedOnce sync.Once
}

func (*fullSink) BeginCopy(context.Context, admin.Terms) error   { return nil }
func (*fullSink) CopyRecords(context.Context, admin.Terms) error { return nil }

func (s *fullSink) SavePosition(context.Context, backup.Position) error {
	s.followingOnce.Do(func() { close(s.following) })
	return nil
}

func (s *fullSink) WriteChanges(ctx context.Context, changes []bulk.Change, _ time.Time) error {
	if slices.ContainsFunc(changes, func(change bulk.Change) bool { return change.IsDeleted() }) {
		s.freedOnce.Do(func() { close(s.freed) })
	}
	s.blockedOnce.Do(func() { close(s.blocked) })
	select {
	case <-s.freed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func isClosedWithin(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}

func TestDeletionReachesStandbyWithFullDisks(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	sink := &fullSink{following: make(chan struct{}), blocked: make(chan struct{}), freed: make(chan struct{})}
	follower := backup.Follower{Source: backuptest.Connect(t, source), Sink: sink, Logger: slog.New(slog.DiscardHandler)}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = follower.Run(t.Context(), backup.Position{}) })
	require.True(t, isClosedWithin(sink.following, 2*testcluster.Timeout))
	must(source.Increment(t.Context(), "device", "count", 1))(t)
	require.True(t, isClosedWithin(sink.blocked, 2*testcluster.Timeout))

	must(source.Delete(t.Context(), "device"))(t)

	isFreed := isClosedWithin(sink.freed, 3*time.Second)
	knownissue.ExpectFailure(t, "K1811", func(t knownissue.T) { require.True(t, isFreed) })
}
