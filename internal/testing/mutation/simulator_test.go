package mutation

import (
	"cmp"
	"flag"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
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
		return !slices.ContainsFunc(m.patches, func(patch Patch) bool { return strings.Contains(packages, "/internal/"+patch.GetDirectory()+"\n") })
	})
}

// probeSeeds returns the seeds in which each selector's mutation is reached, and all seeds for the
// selector 0. It requires that they pass without a mutation.
func probeSeeds(t *testing.T, executablePath string) map[int][]string {
	outputs, seeds := make([]string, *seedCount), map[int][]string{}
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := int(startedCount.Add(1) - 1); index < len(outputs); index = int(startedCount.Add(1) - 1) {
				outputs[index], _ = mutant{executablePath, ProbeSelector}.run(t, "", "-workers=1", fmt.Sprint("-seed=", *firstSeed+index))
			}
		})
	}
	workers.Wait()
	for index, output := range outputs {
		seed := strconv.Itoa(*firstSeed + index)
		if !assert.Contains(t, output, ", 0 failed", "seed %s fails without a mutation", seed) {
			continue
		}
		seeds[0] = append(seeds[0], seed)
		for line := range strings.Lines(output) {
			if selector := 0; strings.HasPrefix(line, "reached ") {
				_, err := fmt.Sscanf(line, "reached %d", &selector)
				require.NoError(t, err)
				// Several patches of one mutation may be in different packages.
				seeds[selector] = slices.Compact(append(seeds[selector], seed))
			}
		}
	}
	return seeds
}

// findFailingSeed returns the simulator's report of its first failure, or "" if there is none.
func findFailingSeed(t *testing.T, simulator mutant, seeds []string) string {
	// seedsPerRun keeps each run far below runTimeout.
	const seedsPerRun = 50
	for chunk := range slices.Chunk(seeds, seedsPerRun) {
		if output, hasFailed := simulator.run(t, "", append([]string{"-workers=1", "-max-failures=1"}, chunk...)...); hasFailed {
			firstLine, _, _ := strings.Cut(output, "\n")
			require.True(t, strings.HasPrefix(firstLine, "seed "), "the simulator failed without a seed:\n%.800s", output)
			return firstLine
		}
	}
	return ""
}

// TestSimulatorOnMutations measures the random schedules. Each mutation has a scripted
// test, so one that no seed catches is logged and is not a failure. A mutation runs only
// the seeds that reach it, since it cannot change the others.
func TestSimulatorOnMutations(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds")
	}
	var runCount, reachedCount, caughtCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("of %d mutations, %d seeds reach %d and catch %d", runCount.Load(), *seedCount, reachedCount.Load(), caughtCount.Load())
	})
	builds := &sharedBuilds{owner: t, subcommand: []string{"build"}}
	getSeeds := sync.OnceValue(func() map[int][]string { return probeSeeds(t, builds.getExecutable(t, simulatePackage)) })
	for _, m := range listSimulatedMutations(t) {
		t.Run(m.name, func(t *testing.T) {
			simulator := builds.addMutation(t, m)(simulatePackage)
			seeds := getSeeds()[simulator.selector]
			runCount.Add(1)
			reachedCount.Add(int64(min(len(seeds), 1)))
			failure := findFailingSeed(t, simulator, seeds)
			caughtCount.Add(int64(min(len(failure), 1)))
			t.Logf("%s: reached by %d seeds: %.200s", m.name, len(seeds), cmp.Or(failure, "not caught"))
		})
	}
}
