package deploy

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// scriptedRoll runs the roll script on three pods until its first wait. The cluster is
// healthy for the first $1 deletions, and a pod is safe to stop for the first $2.
const scriptedRoll = `healthy_count=$1 safe_count=$2 deletion_count=0
	set --
	sleep() { exit 0; }
	kubectl() {
		case $* in
			get*) echo 3 ;;
			*--check) ((deletion_count < healthy_count)) ;;
			*safe-to-stop) ((deletion_count < safe_count)) ;;
			delete*) echo deleted $((++deletion_count)) ;;
		esac
	}
	source ../../deploy/kubernetes/roll`

func TestRollWaitsOnlyIfUnsafeOrHealthIsLost(t *testing.T) {
	countDeletions := func(healthyCount, safeCount string) int {
		output, err := exec.CommandContext(t.Context(), "bash", "-c", scriptedRoll, "roll", healthyCount, safeCount).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return strings.Count(string(output), "deleted")
	}
	require.Equal(t, 3, countDeletions("9", "9"), "a healthy cluster")
	require.Equal(t, 3, countDeletions("0", "9"), "a cluster that was degraded before the roll")
	require.Equal(t, 1, countDeletions("1", "9"), "a cluster that the first restart degrades")
	require.Equal(t, 1, countDeletions("0", "1"), "a degraded cluster in which the second pod is needed")
}
