package promises

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/roamkvtest"
	"github.com/roamkv/roamkv/server"
)

// backupReader is a cluster into which backups are restored, so that they can be read.
type backupReader struct {
	node                   *roamkv.Node
	httpAddress, directory string
}

func newBackupReader(t *testing.T) *backupReader {
	node := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0)
	listener, err := server.Listen(node, server.Config{HTTPAddress: "127.0.0.1:0", NoPassword: true})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return &backupReader{node: node, httpAddress: listener.HTTPAddress(), directory: t.TempDir()}
}

// backUpRecentKeys records the newest sessions of a backup as if a scan had returned them.
// A restore overwrites nothing, so each prefix is restored only once.
func (r *Run) backUpRecentKeys(reader *backupReader) {
	sleepUpTo(prefixPeriod)
	process, prefix := r.pickProcess(), r.getPrefix(0)
	backup := &call{Request: Request{ID: r.newID(), Action: backUp, Key: prefix + string(sessionKey)}, ProcessName: process.Name, Start: r.getTime()}
	path := filepath.Join(reader.directory, fmt.Sprint(backup.ID))
	defer os.Remove(path)
	if r.isStopped.Load() || r.config.RunCommand("backup", path, "--address", process.HTTPAddress, "--timeout", r.config.Timeout.String()) != nil {
		return
	}
	backup.End, backup.Outcome = r.getTime(), succeeded
	err := r.config.RunCommand("restore", path, "--address", reader.httpAddress, "--prefix", backup.Key)
	if err == nil {
		backup.Records, err = scanRecords(context.Background(), reader.node, backup.Key)
	}
	if err != nil && !strings.Contains(err.Error(), "the backup has no record") {
		backup.Outcome, backup.Error = unexpected, err.Error()
	}
	r.appendCalls(backup)
	for r.getPrefix(0) == prefix {
		time.Sleep(retryInterval)
	}
}
