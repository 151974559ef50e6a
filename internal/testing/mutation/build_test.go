package mutation

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

// findPackage returns the path of the only package named packageName, such as "protocol/core".
func findPackage(t *testing.T, packageName string) string {
	t.Helper()
	paths, err := fs.Glob(os.DirFS(getRootDirectory(t)), "*/"+packageName)
	require.NoError(t, err)
	require.Len(t, paths, 1, packageName)
	return paths[0]
}

// buildExecutable compiles a package with patches applied, and returns the path
// of the result. subcommand is "build", or "test" and "-c".
func buildExecutable(t *testing.T, patches []Patch, packagePath string, subcommand ...string) string {
	t.Helper()
	rootDirectory, outputDirectory := getRootDirectory(t), t.TempDir()
	overlayPath, err := WriteOverlay(rootDirectory, outputDirectory, patches)
	require.NoError(t, err)
	executablePath := filepath.Join(outputDirectory, "executable")
	arguments := slices.Concat(subcommand, []string{"-buildvcs=false", "-overlay", overlayPath, "-o", executablePath, "./" + packagePath})
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = rootDirectory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "the patched source does not compile:\n%s", output)
	return executablePath
}
