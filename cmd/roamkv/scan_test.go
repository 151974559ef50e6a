package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestScanAppliesFilters(t *testing.T) {
	served := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	reader, _ := serveWithPasswords(t, served)
	for index := range 6 {
		require.NoError(t, served.SetField(t.Context(), fmt.Sprint("device:", index), "firmware", fmt.Sprint("v=", index%2)))
	}
	_, err := served.Acquire(t.Context(), "device:1")
	require.NoError(t, err)
	scanKeys := func(flags ...string) []string {
		return strings.Fields(runTransfer(t, exitSuccess, reader, append([]string{"scan"}, flags...)...))
	}
	require.ElementsMatch(t, []string{"device:1", "device:3", "device:5"}, scanKeys("--field", "firmware=v=1"))
	require.ElementsMatch(t, []string{"device:3", "device:5"}, scanKeys("--field", "firmware=v=1", "--unheld"))
	require.Equal(t, []string{"device:1"}, scanKeys("--held", "--prefix", "device:"))
	require.Empty(t, scanKeys("--field", "firmware=v=1", "--field", "firmware=v=0"))
	runTransfer(t, exitUsage, reader, "scan", "--field", "firmware")
	runTransfer(t, exitUsage, reader, "scan", "--held", "--unheld")
}
