package mutation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestApplyRequiresOneOccurrence(t *testing.T) {
	rootDirectory := t.TempDir()
	path := filepath.Join(rootDirectory, "file.go")
	require.NoError(t, os.WriteFile(path, []byte("a b b c"), 0o600))

	sources, err := Apply(rootDirectory, []Patch{{"file.go", "a", "x"}, {"file.go", "c", "y"}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{path: "x b b y"}, sources)

	_, err = Apply(rootDirectory, []Patch{{"file.go", "b", "x"}})
	require.ErrorContains(t, err, `file.go contains "b" 2 times`)
	_, err = Apply(rootDirectory, []Patch{{"file.go", "d", "x"}})
	require.ErrorContains(t, err, `file.go contains "d" 0 times`)
	_, err = Apply(rootDirectory, []Patch{{"missing.go", "a", "x"}})
	require.ErrorIs(t, err, os.ErrNotExist)
}
