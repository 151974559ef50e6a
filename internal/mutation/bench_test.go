package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/history"
)

// benchMutations are broken builds of the roamkv command, each with the class of
// violation that its benchmark must report.
var benchMutations = []struct {
	name     string
	patches  []Patch
	expected history.Violation
}{
	{
		"replaced handles still write",
		[]Patch{
			{"ownership/task.go", "return needsHandle &&", "return false && needsHandle &&"},
			{"ownership/forward.go", "Fenced: request.Token != 0", "Fenced: false"},
		},
		history.AppliedThoughFenced,
	},
	{
		"voters acknowledge writes without storing them",
		[]Patch{{"replication/voter.go", "!found || held.Version != version", "found && !found"}},
		history.Lost,
	},
}

type benchResult struct {
	exitCode   int
	output     string
	Violations map[history.Violation]int64 `json:"violations_by_class"`
}

// runBench builds roamkv with patches and runs a small workload with a crash.
func runBench(t *testing.T, patches ...Patch) benchResult {
	t.Helper()
	if testing.Short() {
		t.Skip("compiles roamkv and starts processes")
	}
	executablePath := buildExecutable(t, patches, "../cmd/roamkv", "build")
	reportPath := filepath.Join(t.TempDir(), "report.json")
	command := exec.CommandContext(t.Context(), executablePath, "bench", "testdata/workload.json", "--report", reportPath, "--data-dir", t.TempDir())
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "roamkv did not start: %v", err)

	result := benchResult{exitCode: command.ProcessState.ExitCode(), output: string(output)}
	encoded, err := os.ReadFile(reportPath)
	require.NoError(t, err, result.output)
	require.NoError(t, json.Unmarshal(encoded, &result))
	return result
}

func TestBenchAcceptsUnchangedBuild(t *testing.T) {
	result := runBench(t)
	require.Empty(t, result.Violations, result.output)
	require.Zero(t, result.exitCode, result.output)
}

func TestBenchRejectsBrokenBuilds(t *testing.T) {
	for _, broken := range benchMutations {
		t.Run(broken.name, func(t *testing.T) {
			result := runBench(t, broken.patches...)
			t.Log("violations:", result.Violations)
			require.Positive(t, result.Violations[broken.expected], result.output)
			require.Equal(t, 1, result.exitCode, result.output)
		})
	}
}
