package knownissue

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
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

const rootDirectory = "../../.."

var (
	listItemPattern  = regexp.MustCompile(`(?m)^- \[(K\d+)\]\((\S+)\) .+$`)
	journalPattern   = regexp.MustCompile(`^k(\d+)-`)
	openStatePattern = regexp.MustCompile(`(?im)^\W*State\W+open\b`)
	pythonPattern    = regexp.MustCompile(`def (test_\w+)|expect_timeout\("(K\d+)"\)`)
	noTestPattern    = regexp.MustCompile(`(?im)^\W*Test\W+none\b`)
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
		case strings.HasPrefix(entry.Name(), "test_") && strings.HasSuffix(path, ".py"):
			addPythonMarks(t, names, path)
			return nil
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

// addPythonMarks adds the tests that call expect_timeout, the mark of the Python client's tests.
func addPythonMarks(t *testing.T, names map[string][]string, path string) {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	var testName string
	for _, match := range pythonPattern.FindAllStringSubmatch(string(source), -1) {
		if match[1] != "" {
			testName = match[1]
		} else {
			names[match[2]] = append(names[match[2]], testName)
		}
	}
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
	_, knownIssues, _ := strings.Cut(readFile(t, "README.md"), "\n## Known issues\n")
	linkedPaths := map[string]string{}
	for _, item := range listItemPattern.FindAllStringSubmatch(knownIssues, -1) {
		assert.Empty(t, linkedPaths[item[1]], "README.md has two lines for %s", item[1])
		linkedPaths[item[1]] = item[2]
	}
	markedTests, openPaths := listMarkedTests(t), listOpenJournalFiles(t)
	for bugID, path := range linkedPaths {
		assert.NotEmpty(t, openPaths[bugID], "README.md lists %s, but %s lacks 'State: open'", bugID, path)
	}
	for bugID, testNames := range markedTests {
		assert.NotEmpty(t, openPaths[bugID], "%s has a mark in %s, but no journal file with 'State: open'", bugID, testNames)
	}
	for bugID, path := range openPaths {
		assert.Equal(t, path, linkedPaths[bugID], "the link of %s in the known issues of README.md", bugID)
		entry := readFile(t, path)
		assert.Equal(t, len(markedTests[bugID]) == 0, noTestPattern.MatchString(entry), "%s must say 'Test: none' if and only if no test has its mark", path)
		for _, testName := range markedTests[bugID] {
			assert.True(t, strings.Contains(entry, "`"+testName+"`"), "%s does not name the marked test `%s`", path, testName)
		}
	}
}
