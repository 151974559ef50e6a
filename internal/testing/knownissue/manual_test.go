package knownissue

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var knownIssueLinkPattern = regexp.MustCompile(`\[known issue\]\((?:\.\./)+([^)]+)\)`)

func TestManualLinksOnlyToOpenBugs(t *testing.T) {
	openPaths, linkCount := slices.Collect(maps.Values(listOpenJournalFiles(t))), 0
	for _, pattern := range []string{"docs/*.md", "docs/*/*.md"} {
		paths, err := filepath.Glob(filepath.Join(rootDirectory, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			page, err := filepath.Rel(rootDirectory, path)
			require.NoError(t, err)
			for _, link := range knownIssueLinkPattern.FindAllStringSubmatch(readFile(t, page), -1) {
				linkCount++
				assert.True(t, slices.Contains(openPaths, link[1]), "%s links to %s, which is not open; remove the link and its caveat", page, link[1])
			}
		}
	}
	require.Positive(t, linkCount)
}
