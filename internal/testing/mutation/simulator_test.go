package mutation

import (
	"flag"
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	seedCount = flag.Int("seeds", 0, "run up to this many simulator seeds on every mutation, and log the first that fails")
	firstSeed = flag.Int("first-seed", 1, "with -seeds, the first seed")
)

const simulatePackage = "testing/simulator/cmd/simulate"

// listSimulatedMutations returns the mutations of the packages that the simulator links.
func listSimulatedMutations(t *testing.T) []mutation {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-buildvcs=false", "-deps", "../../"+simulatePackage).Output()
	require.NoError(t, err)
	packages := string(output)
	return slices.DeleteFunc(slices.Clone(allMutations), func(m mutation) bool {
		return !slices.ContainsFunc(m.patches, func(patch Patch) bool { return strings.Contains(packages, "/internal/"+path.Dir(patch.Path)+"\n") })
	})
}

// findFailingSeed returns the simulator's report of its first failure, or "" if there is none.
func findFailingSeed(t *testing.T, simulator mutant) string {
	// seedsPerRun keeps each run far below runTimeout.
	const seedsPerRun = 250
	for offset := 0; offset < *seedCount; offset += seedsPerRun {
		output, hasFailed := simulator.run(t, "", "-workers=1", "-max-failures=1",
			fmt.Sprint("-seed=", *firstSeed+offset), fmt.Sprint("-count=", min(seedsPerRun, *seedCount-offset)))
		if hasFailed {
			firstLine, _, _ := strings.Cut(output, "\n")
			require.True(t, strings.HasPrefix(firstLine, "seed "), "the simulator failed without a seed:\n%.800s", output)
			return firstLine
		}
	}
	return ""
}

// TestSimulatorOnMutations measures the random schedules. Each mutation has a scripted
// test, so one that no seed catches is logged and is not a failure.
func TestSimulatorOnMutations(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds")
	}
	var runCount, caughtCount atomic.Int64
	t.Cleanup(func() { t.Logf("%d seeds catch %d of %d mutations", *seedCount, caughtCount.Load(), runCount.Load()) })
	builds := &sharedBuilds{owner: t, subcommand: []string{"build"}}
	t.Run("no mutation", func(t *testing.T) {
		buildMutant := builds.addMutation(t, mutation{})
		require.Empty(t, findFailingSeed(t, buildMutant(simulatePackage)))
	})
	for _, m := range listSimulatedMutations(t) {
		t.Run(m.name, func(t *testing.T) {
			buildMutant := builds.addMutation(t, m)
			runCount.Add(1)
			if failure := findFailingSeed(t, buildMutant(simulatePackage)); failure == "" {
				t.Logf("%s: not caught", m.name)
			} else {
				caughtCount.Add(1)
				t.Logf("%s: %.200s", m.name, failure)
			}
		})
	}
}
