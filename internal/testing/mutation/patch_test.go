package mutation

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestApplyRequiresOneOccurrenceInScope(t *testing.T) {
	rootDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(rootDirectory, fstest.MapFS{
		"outer/file.go":       {Data: []byte("package outer; func f() { x1(); x2(); x3() }; func g() { x3() }")},
		"outer/file_test.go":  {Data: []byte("x1 x5")},
		"outer/testdata/a.go": {Data: []byte("x1 x5")},
		"outer/inner/file.go": {Data: []byte("package inner; func h() { x2(); x4() }")},
	}))

	sources, err := Apply(rootDirectory, []Patch{{"outer", "x1", "y1"}, {"outer#g", "x3", "y3"}, {"outer", "x4", "y4"}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{
		filepath.Join(rootDirectory, "outer/file.go"):       "package outer; func f() { y1(); x2(); x3() }; func g() { y3() }",
		filepath.Join(rootDirectory, "outer/inner/file.go"): "package inner; func h() { x2(); y4() }",
	}, sources)

	for expectedMessage, patch := range map[string]Patch{
		`outer contains "x2" 2 times`:   {"outer", "x2", "y"},
		`outer contains "x3" 2 times`:   {"outer", "x3", "y"},
		`outer contains "x5" 0 times`:   {"outer", "x5", "y"},
		`outer#g contains "x1" 0 times`: {"outer#g", "x1", "y"},
	} {
		_, err = Apply(rootDirectory, []Patch{patch})
		require.ErrorContains(t, err, expectedMessage)
	}
	_, err = Apply(rootDirectory, []Patch{{"missing", "x1", "y"}})
	require.ErrorIs(t, err, os.ErrNotExist)
}
