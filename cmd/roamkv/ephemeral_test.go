package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestCommandsKnowEphemeralNodes(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	first, second := cluster.AddEphemeral(), cluster.AddEphemeral()
	cluster.WaitUntilSettled()
	server, err := admin.Listen(admin.Config{Address: testcluster.PickAddress(t)}, cluster.Node(0))
	require.NoError(t, err)
	defer server.Close()
	t.Setenv("ROAMKV_ADDRESS", server.Address())

	_, output := captureCommand(t, "", "status")
	require.Contains(t, output, "3 stable, 2 ephemeral")
	firstName, secondName := cluster.Internal(first).Name(), cluster.Internal(second).Name()
	require.Regexp(t, firstName+` .* ephemeral `, output)
	require.Zero(t, cluster.Internal(first).Stats().Storage.DiskBytes)
	requireExitCode(t, exitSuccess, "safe-to-stop", firstName, secondName)
	require.Contains(t, requireExitCode(t, exitNegative, "safe-to-stop", "--zone", cluster.Config(first).Zone), "only ephemeral ones")
	output = requireExitCode(t, exitFailure, "roll", "--", "false", "{node}")
	require.Contains(t, output, "omitting 2 ephemeral nodes")
	require.Contains(t, output, "[1/3]")

	config := cluster.Config(first)
	config.Name, config.ListenAddress = cluster.Config(1).Name, testcluster.PickAddress(t)
	_, err = roamkv.Open(t.Context(), config)
	require.ErrorContains(t, err, "is the name of a stable node")

	cluster.Stop(first, second)
	cluster.WaitUntilSettled()
	_, output = captureCommand(t, "", "status", "--json")
	require.Contains(t, output, cluster.Config(2).Name)
	require.NotContains(t, output, firstName)
}
