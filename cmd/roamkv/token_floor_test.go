package main

import (
	"io"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestBackupOfClusterWithHighestTokenFloorIsAccepted(t *testing.T) {
	const tokensPerTerm, marginTerms = 1 << 40, 1<<16 + 1
	summary := backup.Summary{TokenFloor: 1<<62 + marginTerms*tokensPerTerm, StartedAt: time.Now()}
	target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, summary.FormatID())
	require.Eventually(t, target.Internal(0).Monitor().IsReadyForRestore, testcluster.Timeout, testcluster.PollInterval)
	require.NoError(t, summary.CheckTokenFloor())
}

func TestSummaryOfBackupWithoutFurtherTokensFails(t *testing.T) {
	command := new(cobra.Command)
	command.SetOut(io.Discard)
	err := printSummary(command, backup.Summary{TokenFloor: 1<<63 - 1<<50})
	require.ErrorContains(t, err, "cannot continue its fencing tokens")
	require.Equal(t, exitNegative, getExitCode(err))
}
