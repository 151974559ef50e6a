package backup_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// K1605: /proc/self/fd has no fsync, even for root, who can read any parent.
func TestFollowerAcceptsParentThatItCannotSync(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), must(os.Open(t.TempDir()))(t)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	_, stop := startFollowing(t, backuptest.Connect(t, source), fmt.Sprint("/proc/self/fd/", directory.Fd()), time.Hour)
	defer stop()
	waitUntilSaved(t, source, directory.Name())
}
