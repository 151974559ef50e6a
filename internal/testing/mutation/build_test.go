package mutation

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// getRootDirectory returns the directory "internal", to which paths are relative.
func getRootDirectory(t *testing.T) string {
	t.Helper()
	rootDirectory, err := filepath.Abs("../..")
	require.NoError(t, err)
	return rootDirectory
}

// indexTests returns the paths of the packages, such as "protocol/core", that declare each test.
// Its keys have the form "package.TestName", for the test's own package and for each parent
// directory, so a test can move to a subpackage.
func indexTests(t *testing.T) map[string][]string {
	files, packagePaths := os.DirFS(getRootDirectory(t)), map[string][]string{}
	declaration := regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "testdata":
			return fs.SkipDir
		case !strings.HasSuffix(name, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(files, name)
		for _, match := range declaration.FindAllStringSubmatch(string(source), -1) {
			for packageName := range strings.SplitSeq(path.Dir(name), "/") {
				test := packageName + "." + match[1]
				packagePaths[test] = append(packagePaths[test], path.Dir(name))
			}
		}
		return err
	}))
	return packagePaths
}

// compileSources compiles a package with sources in place of its files, and returns the path
// of the result. subcommand is "build", or "test" and "-c".
func compileSources(t *testing.T, sources map[string]string, packagePath string, subcommand ...string) (string, error) {
	outputDirectory := t.TempDir()
	overlayPath, err := WriteSources(outputDirectory, sources)
	if err != nil {
		return "", err
	}
	executablePath := filepath.Join(outputDirectory, "executable")
	arguments := slices.Concat(subcommand, []string{"-buildvcs=false", "-overlay", overlayPath, "-o", executablePath, "./" + packagePath})
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = getRootDirectory(t)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("the patched source does not compile: %w\n%s", err, output)
	}
	return executablePath, nil
}

// buildExecutable is compileSources for one set of patches.
func buildExecutable(t *testing.T, patches []Patch, packagePath string, subcommand ...string) string {
	t.Helper()
	sources, err := Apply(getRootDirectory(t), patches)
	require.NoError(t, err)
	executablePath, err := compileSources(t, sources, packagePath, subcommand...)
	require.NoError(t, err)
	return executablePath
}

// mutant is a program in which one mutation is active.
type mutant struct {
	executablePath string
	selector       int
}

// sharedBuilds compiles each package once for all mutations that the subtests of owner use.
type sharedBuilds struct {
	owner       *testing.T
	subcommand  []string
	combination Combination
	// builds has a function from sync.OnceValues for each package path.
	builds sync.Map
}

// addMutation makes t parallel, so every subtest has added its mutation before the first build.
func (b *sharedBuilds) addMutation(t *testing.T, m mutation) (buildMutant func(packagePath string) mutant) {
	selector, err := b.combination.Add(getRootDirectory(t), m.name, m.patches)
	require.NoError(t, err)
	t.Parallel()
	return func(packagePath string) mutant {
		if selector == 0 {
			return mutant{executablePath: buildExecutable(t, m.patches, packagePath, b.subcommand...)}
		}
		return mutant{b.getExecutable(t, packagePath), selector}
	}
}

func (b *sharedBuilds) getExecutable(t *testing.T, packagePath string) string {
	build, _ := b.builds.LoadOrStore(packagePath, sync.OnceValues(func() (string, error) {
		return compileSources(b.owner, b.combination.GetSources(), packagePath, b.subcommand...)
	}))
	executablePath, err := build.(func() (string, error))()
	require.NoError(t, err)
	return executablePath
}

// run returns the output of the program, and whether it exited with an error.
func (m mutant) run(t *testing.T, workingDirectory string, arguments ...string) (output string, hasFailed bool) {
	ctx, cancel := context.WithTimeout(t.Context(), runTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, m.executablePath, arguments...)
	command.Dir, command.Env = workingDirectory, append(os.Environ(), fmt.Sprint(SelectorVariable, "=", m.selector))
	combined, err := command.CombinedOutput()
	require.NoError(t, ctx.Err(), "%s did not finish in %v", arguments, runTimeout)
	if _, hasFailed = errors.AsType[*exec.ExitError](err); !hasFailed {
		require.NoError(t, err)
	}
	return string(combined), hasFailed
}
