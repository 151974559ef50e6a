package runner

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// shortKill ends before Valkey fails over, which it does not promise to be linearizable.
const shortKill = `{"at_s": 1, "action": "kill", "nodes": [3], "restart_after_s": 0.2}`

// newPeerConfig skips the test if the server of the target is not installed.
func newPeerConfig(t *testing.T, name, events string) *Config {
	t.Helper()
	program := map[string]string{"valkey": "valkey-server", "etcd": "etcd"}[name]
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	config := newConfig(t, events)
	config.Target, config.TargetName = testTargets[name], name
	return config
}

func TestPeersPassTheChecker(t *testing.T) {
	for _, test := range []struct {
		name, target, durability, events string
		options                          map[string]string
	}{
		{"valkey", "valkey", "memory", "", map[string]string{"shards": "3"}},
		{"valkey with functions only", "valkey", "disk", "", map[string]string{"native": "false", "write-connections": "2"}},
		{"valkey with a kill", "valkey", "disk", shortKill, map[string]string{"node-timeout": "15s"}},
		{"etcd", "etcd", "memory", "", nil},
		{"etcd with a kill", "etcd", "disk", shortKill, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := newPeerConfig(t, test.target, test.events)
			config.Durability, config.TargetOptions = test.durability, test.options
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.NoError(t, result.CheckCorrectness(), result.ViolationExamples)
			require.Zero(t, result.Steady.FailedOps)
			require.Positive(t, result.Hot.CompletedOps)
			require.Less(t, result.StaleWritesAccepted, result.StaleWrites)
			if test.events != "" {
				requireCorrect(t, result)
			}
			requireCleanedUp(t, config)
		})
	}
}

func TestPeersSpanMachines(t *testing.T) {
	for name, options := range map[string]map[string]string{"valkey": {"node-timeout": "15s"}, "etcd": nil} {
		t.Run(name, func(t *testing.T) {
			requireSharedReport(t, func() *Config {
				config := newPeerConfig(t, name, shortKill)
				config.TargetOptions = options
				return config
			})
		})
	}
}

func TestPeersRefuseWhatTheyDoNotSupport(t *testing.T) {
	for _, test := range []struct {
		target, events string
		options        map[string]string
		expected       string
	}{
		{"valkey", `{"at_s": 1, "action": "drain", "nodes": [3]}`, nil, `events[0]: --target valkey does not support action "drain"`},
		{"etcd", `{"at_s": 1, "action": "partition", "nodes": [3], "duration_s": 0.2}`, nil, `does not support action "partition"`},
		{"etcd", `{"at_s": 1, "action": "kill", "nodes": [3], "restart_after_s": 0.2, "disk": "wipe"}`, nil, `does not support disk "wipe"`},
		{"valkey", "", map[string]string{"shards": "5"}, "--target-option shards is 5, expected 1 to 4"},
		{"valkey", "", map[string]string{"shards": "many"}, "--target-option shards=many"},
		{"etcd", "", map[string]string{"shards": "2"}, "--target-option shards is unknown; --target etcd has: batch,"},
	} {
		config := newConfig(t, test.events)
		config.Target, config.TargetName, config.TargetOptions = testTargets[test.target], test.target, test.options
		_, err := Run(t.Context(), config)
		require.ErrorContains(t, err, test.expected)
		requireCleanedUp(t, config)
	}
}
