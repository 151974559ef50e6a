package faulttest

import (
	"errors"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9/logging"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/testing/mutation"
	"github.com/roamkv/roamkv/test/internal/stalls"
)

var (
	raceNodes     = flag.Bool("race-nodes", false, "build the nodes with the race detector")
	prefersMemory = flag.Bool("memory", false, "use memory durability in the scenarios that name no durability")
	prefersLogs   = flag.Bool("logs", false, "give every scenario owner logs")
)

// binaryDirectory holds the executables roamkv and embeddednode. Those in
// loggingBinaryDirectory have owner logs from logHolderCount members, and log unbatched writes too.
var binaryDirectory, loggingBinaryDirectory string

func TestMain(m *testing.M) {
	flag.Parse()
	raiseParallelism()
	logging.Disable()
	exitCode, err := buildAndRun(m)
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}

// raiseParallelism runs more scenarios at once than a small machine has cores,
// unless -parallel is given. A scenario mostly waits for timeouts, and uses about
// half a core.
func raiseParallelism() {
	const flagName, minParallelism = "test.parallel", 3
	isSet := false
	flag.Visit(func(visited *flag.Flag) { isSet = isSet || visited.Name == flagName })
	if !isSet {
		_ = flag.Set(flagName, strconv.Itoa(max(minParallelism, runtime.GOMAXPROCS(0)))) // fails only for an unknown flag
	}
}

func buildAndRun(m *testing.M) (exitCode int, err error) {
	if testing.Short() {
		return m.Run(), nil
	}
	if loggingBinaryDirectory, err = os.MkdirTemp("", "roamkv-faulttest-bin"); err != nil {
		return 0, err
	}
	defer os.RemoveAll(loggingBinaryDirectory)
	var builds errgroup.Group
	builds.Go(func() error {
		return buildBinaries(loggingBinaryDirectory, setMinLogMemberCount(logHolderCount), logUnbatchedWrites)
	})
	binaryDirectory = filepath.Join(loggingBinaryDirectory, "default")
	builds.Go(func() error { return buildBinaries(binaryDirectory, listDefaultPatches()...) })
	if err := builds.Wait(); err != nil {
		return 0, err
	}
	if err := errors.Join(stalls.StartDiskProbe(binaryDirectory), stalls.StartProcessorProbes()); err != nil {
		return 0, err
	}
	return m.Run(), nil
}

func listDefaultPatches() []mutation.Patch {
	if *prefersLogs {
		return []mutation.Patch{setMinLogMemberCount(logHolderCount)}
	}
	return nil
}

func buildBinaries(outputDirectory string, patches ...mutation.Patch) error {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	rootDirectory, err := filepath.Abs("../../internal")
	if err != nil {
		return err
	}
	overlayPath, err := mutation.WriteOverlay(rootDirectory, outputDirectory, slices.Concat(patches, readPinFile))
	if err != nil {
		return err
	}
	build := exec.Command("go", "build", "-race="+strconv.FormatBool(*raceNodes), "-overlay", overlayPath, "-o", outputDirectory,
		"github.com/roamkv/roamkv/cmd/roamkv", "./embeddednode")
	build.Stdout, build.Stderr = os.Stdout, os.Stderr
	return build.Run()
}

func isCurrentBuild(directory string) bool {
	return directory == binaryDirectory || directory == loggingBinaryDirectory
}

// buildPatchedBinaries returns a value for clusterOptions.binaryDirectory.
func buildPatchedBinaries(t *testing.T, patches ...mutation.Patch) (outputDirectory string) {
	if testing.Short() {
		t.Skip("the fault suite does not run with -short")
	}
	outputDirectory = t.TempDir()
	require.NoError(t, buildBinaries(outputDirectory, patches...))
	return outputDirectory
}
