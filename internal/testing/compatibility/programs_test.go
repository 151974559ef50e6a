package compatibility

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/release"
)

// The programs are unchanged, in a module that imports this checkout, and must pass their own tests.
func TestProgramsOfPreviousReleaseWork(t *testing.T) {
	if testing.Short() {
		t.Skip("builds other programs")
	}
	t.Parallel()
	sourceDirectory := release.Extract(t)
	moduleDirectory := filepath.Join(sourceDirectory, "examples/mqtt")
	require.NoError(t, os.Mkdir(filepath.Join(moduleDirectory, "reference"), 0o700))
	for source, destination := range map[string]string{
		"examples/gateway": "gateway", "scripts/testdata/embedder": "embedder", "example_test.go": "reference/example_test.go",
	} {
		require.NoError(t, os.Rename(filepath.Join(sourceDirectory, source), filepath.Join(moduleDirectory, destination)))
	}
	release.RunCommand(t, moduleDirectory, "go", "mod", "edit", "-module", "example.com/programs",
		"-replace", "github.com/roamkv/roamkv="+release.FindRootDirectory(t))
	release.RunCommand(t, moduleDirectory, "go", "test", "-mod=mod", "./...")
}
