package daemon

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPasswordFileIsFoundOnlyWhileItsNodeListens(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	const address, passwordFile = "127.0.0.1:7402", "/data/password"
	unregister, err := registerPasswordFile(address, passwordFile)
	require.NoError(t, err)
	require.Equal(t, passwordFile, FindPasswordFile(address))
	require.Equal(t, passwordFile, FindPasswordFile("http://"+address))
	require.Empty(t, FindPasswordFile("127.0.0.1:7405"))
	unregister()
	require.Empty(t, FindPasswordFile(address))

	// A killed node leaves its entry without the lock.
	path, err := getRegistryPath(address)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(passwordFile), 0o600))
	require.Empty(t, FindPasswordFile(address))
}
