package admin

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

func TestMissedRenewalsAreReportedIfEveryNodeHasAnotherCertificate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	reports := map[string]*monitor.Report{}
	for index := range 3 {
		require.NoError(t, credentials.Renew(directory))
		loaded, err := credentials.Load(directory)
		require.NoError(t, err)
		reports[fmt.Sprint("node-", index)] = &monitor.Report{Certificate: loaded.GetSummary()}
	}
	problems := listRotationProblems(reports)
	require.Len(t, problems, 1)
	require.Len(t, problems[0].Nodes, 2)
}
