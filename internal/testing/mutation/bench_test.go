package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/history"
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
			{"protocol/owner", "return needsHandle &&", "return false && needsHandle &&"},
			{"protocol/owner", "Fenced: request.GetToken() != 0", "Fenced: false"},
		},
		history.AppliedThoughFenced,
	},
	{
		"voters acknowledge writes without storing them",
		[]Patch{{"protocol/replication", "!found || held.Version != version", "found && !found"}},
		history.Lost,
	},
	{
		"every takeover is refused as stale",
		refuseRequests("request.AsAcquire() != nil && request.AsAcquire().Generation > 1", "ErrStaleGeneration"),
		history.UnjustifiedRefusal,
	},
	{
		"current handles are fenced",
		refuseRequests(`request.GetToken() != 0 && request.GetRequestID() != ""`, "ErrFenced"),
		history.UnjustifiedRefusal,
	},
	{
		"every lock is granted and every unlock succeeds",
		[]Patch{
			{"model/record", "if found && lock.Holder != holder {", "if found = found && lock.Holder == holder; false {"},
			{"..#Unlock", "(unlocked bool, err error) {\n\tif token", "(unlocked bool, err error) { defer func() { unlocked = true }(); if token"},
		},
		history.LockNotExclusive,
	},
	{
		"every lock is granted",
		[]Patch{{"model/record", "if found && lock.Holder != holder {", "if found = found && lock.Holder == holder; false {"}},
		history.LockNotExclusive,
	},
	{
		"any token releases a lock",
		[]Patch{{"model/record", `(token == "" || token == lock.Token())`, "true"}},
		history.LostLock,
	},
	{
		"request ids are ignored",
		insertBeforeExecution(`if step := request.GetStep(); step != nil { step.RequestID = "" }`),
		history.RequestIDIgnored,
	},
}

// insertBeforeExecution returns patches that run statement before each request of the Go API.
func insertBeforeExecution(statement string) []Patch {
	const signature = "func (n *Node) Execute(ctx context.Context, request *owner.Request) error {"
	return []Patch{{"runtime/node", signature, signature + statement}}
}

func refuseRequests(condition, errorName string) []Patch {
	return insertBeforeExecution("if " + condition + " { return clientapi." + errorName + " }")
}

type benchResult struct {
	exitCode   int
	output     string
	Violations map[history.Violation]int64 `json:"violations_by_class"`
	Unserved   []string                    `json:"unserved_calls"`
}

// runBench builds roamkv with patches and runs a small workload with a crash.
func runBench(t *testing.T, patches ...Patch) benchResult {
	t.Helper()
	if testing.Short() {
		t.Skip("compiles roamkv and starts processes")
	}
	t.Parallel()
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
	t.Parallel()
	for _, broken := range benchMutations {
		t.Run(broken.name, func(t *testing.T) {
			result := runBench(t, broken.patches...)
			t.Log("violations:", result.Violations)
			require.Positive(t, result.Violations[broken.expected], result.output)
			require.Equal(t, 1, result.exitCode, result.output)
		})
	}
}

// A retryable error is no violation by itself, but a build must not pass by never succeeding.
func TestBenchRejectsBuildThatNeverServesACall(t *testing.T) {
	result := runBench(t, refuseRequests(`request.AsAcquire() != nil && request.AsAcquire().Generation > 1 || request.GetRequestID() != ""`, "ErrUnavailable")...)
	require.Subset(t, result.Unserved, []string{"takeover/acquire", "write/increment with a request id"}, result.output)
	require.Equal(t, 1, result.exitCode, result.output)
}
