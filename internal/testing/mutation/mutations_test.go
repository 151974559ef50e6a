package mutation

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var runsMutations = flag.Bool("mutations", false, "compile every mutation and run the tests that must catch it")

// runTimeout limits one test or simulation. A mutation can cause an endless loop.
const runTimeout = 5 * time.Minute

// mutation removes one rule of docs/protocol.
type mutation struct {
	// name is the rule's id, and what the code does without the rule.
	name string
	// tests lists, as package.TestName and separated by spaces, the tests that must each fail.
	tests string
	// patches has several elements if several checks enforce the rule.
	patches []Patch
}

var allMutations = slices.Concat(
	acquireMutations,
	backPressureMutations,
	saturationMutations,
	confirmedReadMutations,
	congestedOwnerMutations,
	coordinatorMutations,
	creationMutations,
	declarationMutations,
	lossMutations,
	demotionMutations,
	diskMutations,
	diskSpaceMutations,
	ephemeralMutations,
	exitMutations,
	feedMutations,
	handleMutations,
	healthMutations,
	homeTermMutations,
	intakeMutations,
	loadMutations,
	logSafetyMutations,
	membershipMutations,
	noticeMutations,
	ownerLogMutations,
	ownershipMutations,
	placementMutations,
	queueMutations,
	readBarrierMutations,
	reclaimMutations,
	hintMutations,
	narrowLinkMutations,
	recoveryMutations,
	replicaSetMutations,
	replicationMutations,
	resumeMutations,
	scanFilterMutations,
	sessionMutations,
	shardMutations,
	slowMachineMutations,
	standbyMutations,
	takeoverMutations,
	timeMutations,
	tokenMutations,
	transientMutations,
	voterSelectionMutations,
)

func replaceText(scope, oldText, newText string) []Patch { return []Patch{{scope, oldText, newText}} }

func forceFalse(scope, condition string) []Patch {
	return replaceText(scope, condition, formatForced(condition, false))
}

func forceTrue(scope, condition string) []Patch {
	return replaceText(scope, condition, formatForced(condition, true))
}

func skipStatement(scope, statement string) []Patch {
	return replaceText(scope, statement, "if false { "+statement+" }")
}

func TestPatchesApply(t *testing.T) {
	rootDirectory := getRootDirectory(t)
	for _, m := range allMutations {
		if _, err := Apply(rootDirectory, m.patches); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
	for _, broken := range benchMutations {
		if _, err := Apply(rootDirectory, broken.patches); err != nil {
			t.Errorf("%s: %v", broken.name, err)
		}
	}
}

func TestMutationsCompile(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles every patched package")
	}
	t.Parallel()
	var combination Combination
	for _, m := range allMutations {
		_, err := combination.Add(getRootDirectory(t), m.name, m.patches)
		require.NoError(t, err)
	}
	_, err := compileSources(t, combination.GetSources(), "../cmd/roamkv", "build")
	require.NoError(t, err)
}

func TestNamedTestsExist(t *testing.T) {
	packagePaths := indexTests(t)
	for _, m := range allMutations {
		require.NotEmpty(t, m.tests, m.name)
		for test := range strings.FieldsSeq(m.tests) {
			if len(packagePaths[test]) == 0 {
				t.Errorf("%s: test %s does not exist", m.name, test)
			}
		}
	}
}

// listRuleIDs returns the ids that begin a heading or a table row in docs/protocol.
func listRuleIDs(t *testing.T) (ids []string) {
	paths, err := filepath.Glob("../../../docs/protocol/*.md")
	require.NoError(t, err)
	definition := regexp.MustCompile(`(?m)^(?:#+|\|) ([A-Z]\d+)(?:\.| \|)`)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range definition.FindAllStringSubmatch(string(text), -1) {
			require.NotContains(t, ids, match[1], "%s defines a rule again", path)
			ids = append(ids, match[1])
		}
	}
	return ids
}

func TestEveryRuleHasMutation(t *testing.T) {
	ids, hasMutation := listRuleIDs(t), map[string]bool{}
	for _, m := range allMutations {
		id, _, _ := strings.Cut(m.name, " ")
		hasMutation[id] = true
		if !slices.Contains(ids, id) {
			t.Errorf("docs/protocol does not define the rule of mutation %q", m.name)
		}
	}
	for _, id := range ids {
		if !hasMutation[id] {
			t.Errorf("rule %s has no mutation", id)
		}
	}
}

func TestMutationsAreCaught(t *testing.T) {
	if !*runsMutations {
		t.Skip("needs -mutations")
	}
	packagePaths := indexTests(t)
	builds := &sharedBuilds{owner: t, subcommand: []string{"test", "-c", "-vet=off"}}
	for _, m := range allMutations {
		t.Run(m.name, func(t *testing.T) {
			buildMutant := builds.addMutation(t, m)
			for test := range strings.FieldsSeq(m.tests) {
				_, testName, _ := strings.Cut(test, ".")
				require.NotEmpty(t, packagePaths[test], test)
				packagePath := packagePaths[test][0]
				packageDirectory := filepath.Join(getRootDirectory(t), packagePath)
				output, hasFailed := buildMutant(packagePath).run(t, packageDirectory, "-test.run", "^"+testName+"$")
				if !hasFailed || !strings.Contains(output, "--- FAIL: "+testName) {
					t.Errorf("%s did not fail:\n%s", test, output)
				} else {
					t.Logf("%s failed:\n%.800s", test, output)
				}
			}
		})
	}
}
