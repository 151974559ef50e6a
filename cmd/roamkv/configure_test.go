package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestConfigureChangesOnlyValidAndGivenSettings(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server, err := admin.Listen(admin.Config{Address: "127.0.0.1:0"}, cluster.Node(0))
	require.NoError(t, err)
	defer server.Close()
	t.Setenv("ROAMKV_ADDRESS", server.Address())

	requireExitCode(t, exitSuccess, "configure", "--max-record-bytes", "2MiB")
	require.JSONEq(t, `{"max_key_bytes": 1024, "max_record_bytes": 2097152, "lease_duration_s": 2}`,
		requireExitCode(t, exitSuccess, "configure", "--lease-duration", "2s", "--json"))
	for argument, expected := range map[string]string{
		"--json":                  "at least one of the flags",
		"--max-key-bytes=1000":    "cannot fall below 1024",
		"--max-record-bytes=5MiB": "must be from 1 to 4194304",
		"--lease-duration=-1s":    "must be from 200ms to 30s",
		"--lease-duration=0s":     "must be positive",
	} {
		require.Contains(t, requireExitCode(t, exitUsage, "configure", argument), expected)
	}
	require.Contains(t, requireExitCode(t, exitSuccess, "status"), "keys up to 1.0 KiB, records up to 2.0 MiB, a lease of 2s")
}
