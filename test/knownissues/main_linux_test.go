package knownissues

import (
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9/logging"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/mutation"
)

// buildDirectory holds the executables until the last test has ended.
var buildDirectory string

func TestMain(m *testing.M) {
	flag.Parse()
	logging.Disable()
	var err error
	if buildDirectory, err = os.MkdirTemp("", "roamkv-knownissues"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// executable builds roamkv at its first call, and returns the path.
type executable func() (string, error)

var (
	defaultExecutable = defineExecutable()
	// loggingExecutable has owner logs from three members, and logs unbatched writes too (L2).
	loggingExecutable = defineExecutable(
		mutation.Patch{Scope: "protocol/placement", Old: "p.config.MinLogMemberCount", New: "3"},
		mutation.Patch{Scope: "protocol/commit", Old: "r.config.OverlapTimeout", New: "0"})
)

func defineExecutable(patches ...mutation.Patch) executable {
	return sync.OnceValues(func() (string, error) {
		outputDirectory, err := os.MkdirTemp(buildDirectory, "")
		if err != nil {
			return "", err
		}
		rootDirectory, err := filepath.Abs("../../internal")
		if err != nil {
			return "", err
		}
		overlayPath, err := mutation.WriteOverlay(rootDirectory, outputDirectory, patches)
		if err != nil {
			return "", err
		}
		build := exec.Command("go", "build", "-overlay", overlayPath, "-o", outputDirectory, "github.com/roamkv/roamkv/cmd/roamkv")
		build.Stdout, build.Stderr = os.Stdout, os.Stderr
		return filepath.Join(outputDirectory, "roamkv"), build.Run()
	})
}

func (e executable) getPath(t *testing.T) string {
	path, err := e()
	require.NoError(t, err)
	return path
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
}
