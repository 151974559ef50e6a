package runner

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// shortKill ends before Valkey fails over, which it does not promise to be linearizable.
const shortKill = `{"at_s": 1, "action": "kill", "nodes": [3], "restart_after_s": 0.2}`

// newValkeyConfig skips the test if valkey-server is not installed.
func newValkeyConfig(t *testing.T, events string) *Config {
	t.Helper()
	if _, err := exec.LookPath("valkey-server"); err != nil {
		t.Skip(err)
	}
	config := newConfig(t, events)
	config.Target, config.TargetName = testTargets["valkey"], "valkey"
	return config
}

func TestValkeyPassesTheChecker(t *testing.T) {
	for _, test := range []struct {
		name, durability, events string
		options                  map[string]string
	}{
		{"valkey", "memory", "", map[string]string{"shards": "3"}},
		{"valkey with functions only", "disk", "", map[string]string{"native": "false", "write-connections": "2"}},
		{"valkey with a kill", "disk", shortKill, map[string]string{"node-timeout": "15s"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := newValkeyConfig(t, test.events)
			config.Durability, config.TargetOptions = test.durability, test.options
			addOfflineDevices(config)
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.NoError(t, result.CheckCorrectness(), result.ViolationExamples)
			require.Zero(t, result.Steady.FailedOps)
			require.Positive(t, result.Hot.CompletedOps)
			require.Positive(t, result.Steady.Latency.OfflineTakeover.Count)
			require.Less(t, result.StaleWritesAccepted, result.StaleWrites)
			if test.events != "" {
				requireCorrect(t, result)
			}
			requireCleanedUp(t, config)
		})
	}
}

func TestValkeySpansMachines(t *testing.T) {
	requireSharedReport(t, func() *Config {
		config := newValkeyConfig(t, shortKill)
		config.TargetOptions = map[string]string{"node-timeout": "15s"}
		return config
	})
}

func TestValkeyRefusesWhatItDoesNotSupport(t *testing.T) {
	for _, test := range []struct {
		events   string
		options  map[string]string
		expected string
	}{
		{`{"at_s": 1, "action": "drain", "nodes": [3]}`, nil, `events[0]: --target valkey does not support action "drain"`},
		{"", map[string]string{"shards": "5"}, "--target-option shards is 5, expected 1 to 4"},
		{"", map[string]string{"shards": "many"}, "--target-option shards=many"},
	} {
		config := newConfig(t, test.events)
		config.Target, config.TargetName, config.TargetOptions = testTargets["valkey"], "valkey", test.options
		_, err := Run(t.Context(), config)
		require.ErrorContains(t, err, test.expected)
		requireCleanedUp(t, config)
	}
}
