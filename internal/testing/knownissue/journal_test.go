package knownissue

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The files of single bugs are found by their ids instead.
func TestJournalIndexListsEveryEntry(t *testing.T) {
	paths, err := fs.Glob(os.DirFS(filepath.Join(rootDirectory, "journal")), "*/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	index := readFile(t, "journal/README.md")
	for _, path := range paths {
		if !journalPattern.MatchString(filepath.Base(path)) {
			assert.Regexp(t, `\]\(`+path+`[)#]`, index, "journal/README.md lacks %s", path)
		}
	}
}
