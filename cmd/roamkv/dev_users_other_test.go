//go:build !linux || roamkv_portable

package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// K41
func TestDevClusterRequiresPasswordOutsideLinux(t *testing.T) {
	directory := t.TempDir()
	dev, nodes := startDev(t, directory)
	defer dev.terminate(t)
	for _, node := range nodes {
		require.Contains(t, runRedisCLI(t, node, "GET", "key"), "NOAUTH")
	}
	path := filepath.Join(directory, "password")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
	generated, err := access.ReadPassword(path)
	require.NoError(t, err)
	for _, password := range []string{"", generated} {
		client, err := admin.NewClient(admin.ClientConfig{Address: nodes[1].HTTPAddress, Password: password})
		require.NoError(t, err)
		_, err = client.GetStatus(t.Context())
		require.Equal(t, password == "", isUnauthorized(err), "%v", err)
	}
	t.Setenv("REDISCLI_AUTH", generated)
	require.Equal(t, "OK", runRedisCLI(t, nodes[2], "SET", "key", "value"))
}
