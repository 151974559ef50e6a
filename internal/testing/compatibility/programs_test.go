package compatibility

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/release"
)

// The programs are unchanged, in a module that imports this checkout, and must pass their own tests.
func TestProgramsOfEveryReleaseWork(t *testing.T) {
	// The compilers and clusters of another release would make HAProxy's health checks time out. It then closes connections, which causes wills.
	const processorsPerRelease = 4
	semaphore := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/processorsPerRelease))
	release.RunOnEach(t, func(t *testing.T, commit, sourceDirectory string) {
		semaphore <- struct{}{}
		defer func() { <-semaphore }()
		moduleDirectory := filepath.Join(sourceDirectory, "examples/mqtt")
		require.NoError(t, os.MkdirAll(filepath.Join(moduleDirectory, "reference"), 0o700))
		for source, destination := range map[string]string{
			"examples/gateway": "gateway", "scripts/testdata/embedder": "embedder", "example_test.go": "reference/example_test.go",
		} {
			require.NoError(t, os.Rename(filepath.Join(sourceDirectory, source), filepath.Join(moduleDirectory, destination)))
		}
		modulePath := "example.com/programs"
		if commit != release.SecondCommit {
			modulePath = "github.com/roamkv/roamkv/programs" // Their tests import internal packages.
		}
		if commit == release.FirstCommit {
			// It has no broker, and the package that the test of its gateway imports has moved.
			release.RunCommand(t, moduleDirectory, "sed", "-i.original", "s#internal/testcluster#internal/testing/testcluster#", "gateway/gateway_test.go")
			release.RunCommand(t, moduleDirectory, "go", "mod", "init", modulePath)
		}
		release.RunCommand(t, moduleDirectory, "go", "mod", "edit", "-module", modulePath,
			"-replace", "github.com/roamkv/roamkv="+release.FindRootDirectory(t))
		release.RunCommand(t, moduleDirectory, "go", "test", "-mod=mod", "./...")
	})
}
