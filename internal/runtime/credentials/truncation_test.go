package credentials

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartlyCopiedAuthorityFileIsRejected(t *testing.T) {
	directory := t.TempDir()
	_, err := Create(directory)
	require.NoError(t, err)
	loaded, err := Load(directory)
	require.NoError(t, err)
	require.NoError(t, AddAuthority(directory))
	path := filepath.Join(directory, AuthorityCertificateFile)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	secondBlockOffset := bytes.LastIndex(content, []byte("-----BEGIN"))
	for _, size := range []int{secondBlockOffset + 3, secondBlockOffset + 100, len(content) - 3} {
		require.NoError(t, os.WriteFile(path, content[:size], 0o600))
		_, err = loaded.Reload()
		require.ErrorContains(t, err, "damaged or incomplete", size)
	}
	require.NoError(t, os.WriteFile(path, append(content, "# a comment\n"...), 0o600))
	_, err = loaded.Reload()
	require.NoError(t, err)
}
