package knownissue

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	rootDirectory = "../../.."
	// notReproduced replaces the tests in the row of a bug that no test shows.
	notReproduced = "Not reproduced"
)

var (
	rowPattern       = regexp.MustCompile(`(?m)^\| \[(K\d+)\]\(\.\./(\S+)\) \|.+\| ([^|]+) \|$`)
	testNamePattern  = regexp.MustCompile(`Test\w+`)
	journalPattern   = regexp.MustCompile(`^k(\d+)-`)
	openStatePattern = regexp.MustCompile(`(?im)^\W*State\W+open\b`)
)

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(rootDirectory, path))
	require.NoError(t, err)
	return string(content)
}

// listOpenJournalFiles maps the id of each open bug to its file.
func listOpenJournalFiles(t *testing.T) map[string]string {
	entries, err := os.ReadDir(filepath.Join(rootDirectory, "journal/bugs"))
	require.NoError(t, err)
	allPaths, openPaths := map[string]string{}, map[string]string{}
	for _, entry := range entries {
		if match := journalPattern.FindStringSubmatch(entry.Name()); match != nil {
			bugID, path := "K"+match[1], "journal/bugs/"+entry.Name()
			assert.Empty(t, allPaths[bugID], "%s has a second file, %s", bugID, path)
			if allPaths[bugID] = path; openStatePattern.MatchString(readFile(t, path)) {
				openPaths[bugID] = path
			}
		}
	}
	return openPaths
}

// listMarkedTests maps each bug's id to the functions that have its mark.
func listMarkedTests(t *testing.T) map[string][]string {
	names := map[string][]string{}
	require.NoError(t, filepath.WalkDir(rootDirectory, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != rootDirectory && (entry.Name() == "node_modules" || entry.Name()[0] == '.'):
			return fs.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok {
				for _, bugID := range listMarks(t, function) {
					names[bugID] = append(names[bugID], function.Name.Name)
				}
			}
		}
		return nil
	}))
	return names
}

func listMarks(t *testing.T, function *ast.FuncDecl) (bugIDs []string) {
	for node := range ast.Preorder(function) {
		if call, ok := node.(*ast.CallExpr); ok && strings.HasPrefix(types.ExprString(call.Fun), "knownissue.") {
			bugID, err := strconv.Unquote(types.ExprString(call.Args[1]))
			require.NoError(t, err, "the bug's id in %s must be a string literal", function.Name)
			bugIDs = append(bugIDs, bugID)
		}
	}
	slices.Sort(bugIDs)
	return slices.Compact(bugIDs)
}

func TestListJournalAndMarksAgree(t *testing.T) {
	markedTests, linkedPaths := listMarkedTests(t), map[string]string{}
	for _, row := range rowPattern.FindAllStringSubmatch(readFile(t, "docs/known-issues.md"), -1) {
		bugID, testCell := row[1], row[3]
		assert.NotContains(t, linkedPaths, bugID, "known-issues.md has two rows for it")
		linkedPaths[bugID] = row[2]
		assert.ElementsMatch(t, markedTests[bugID], testNamePattern.FindAllString(testCell, -1), "the marked tests of %s, and those in known-issues.md", bugID)
		assert.True(t, len(markedTests[bugID]) > 0 || testCell == notReproduced, "%s has no expected failure", bugID)
	}
	assert.Equal(t, listOpenJournalFiles(t), linkedPaths, "the journal's files with 'State: open', and the links in known-issues.md")
	for _, bugID := range slices.Sorted(maps.Keys(markedTests)) {
		assert.NotEmpty(t, linkedPaths[bugID], "%s has a mark in %s, but no row in known-issues.md", bugID, markedTests[bugID])
	}
}
