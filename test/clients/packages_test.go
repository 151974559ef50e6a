package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/resptest"
)

const clientsDirectory = "../../clients"

// language describes one session client.
type language struct {
	name, interpreter, extension string
	// installPackage builds a copy of the client, and installs it where the programs in directory find it.
	installPackage func(t testing.TB, directory string)
	// testDirectory has the client's own tests, which testArguments run.
	testDirectory string
	testArguments []string
}

var languages = []language{
	{"node", "node", ".js", installNodePackage, "test", []string{"--test-reporter=spec", "client.test.js"}},
	{"python", "python3", ".py", installPythonPackage, "tests", []string{"-m", "unittest", "-v"}},
}

func runTool(t testing.TB, directory, program string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "nice", append([]string{resptest.FindProgram(t, program)}, arguments...)...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// copyFiles copies the files and directories with the given names.
func copyFiles(t testing.TB, sourceDirectory, targetDirectory string, names ...string) {
	runTool(t, sourceDirectory, "cp", append(append([]string{"-R"}, names...), targetDirectory)...)
}

func installNodePackage(t testing.TB, directory string) {
	source, err := filepath.Abs(filepath.Join(clientsDirectory, "node"))
	require.NoError(t, err)
	_, err = os.Stat(filepath.Join(source, "node_modules"))
	resptest.SkipIfMissing(t, "TypeScript (npm ci in clients/node)", err)
	buildDirectory := t.TempDir()
	copyFiles(t, source, buildDirectory, "package.json", "tsconfig.json", "README.md", "src")
	require.NoError(t, os.Symlink(filepath.Join(source, "node_modules"), filepath.Join(buildDirectory, "node_modules")))
	runTool(t, buildDirectory, "npm", "pack")
	archives, err := filepath.Glob(filepath.Join(buildDirectory, "*.tgz"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "package.json"), []byte(`{"type": "module"}`), 0o600))
	runTool(t, directory, "npm", "install", "--prefer-offline", "--no-audit", "--no-fund", archives[0])
}

// installPythonPackage uses the interpreter's redis-py and setuptools.
func installPythonPackage(t testing.TB, directory string) {
	check := exec.Command(resptest.FindProgram(t, "python3"), "-c", "import setuptools, pip, redis; assert redis.VERSION >= (7, 4)")
	resptest.SkipIfMissing(t, "redis-py 7.4, with pip and setuptools", check.Run())
	buildDirectory := t.TempDir()
	copyFiles(t, filepath.Join(clientsDirectory, "python"), buildDirectory, "pyproject.toml", "README.md", "src")
	runTool(t, directory, "python3", "-m", "pip", "install", "--no-index", "--no-deps", "--no-build-isolation", "--target", ".", buildDirectory)
	require.FileExists(t, filepath.Join(directory, "roamkv", "py.typed"))
}

// createProject returns a directory outside the checkout, with the installed package and a copy of the files in sourceDirectory.
func (l language) createProject(t testing.TB, sourceDirectory string) string {
	directory := t.TempDir()
	l.installPackage(t, directory)
	copyFiles(t, sourceDirectory, directory, ".")
	return directory
}

func (l language) newCommand(t testing.TB, directory string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), l.interpreter, arguments...)
	command.Dir = directory
	return command
}

func runForEachLanguage(t *testing.T, run func(*testing.T, language)) {
	if testing.Short() {
		t.Skip("builds and installs packages")
	}
	t.Parallel()
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			run(t, l)
		})
	}
}
