package deploy

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnitWaitsForClockOnlyShortlyAfterBoot(t *testing.T) {
	script := strings.ReplaceAll(extractText(t, "deploy/systemd/roamkv.service", `ExecStartPre=/bin/sh -c '(.*)'`), "$$", "$")
	const fakeCommands = `
		cut() { echo $uptime; }
		sleep() { uptime=$((uptime + $1)); }
		timedatectl() { [ $uptime -ge $synchronized_at ] && echo NTPSynchronized=yes || echo NTPSynchronized=no; }
	`
	for variables, expectedUptime := range map[string]string{
		"uptime=10 synchronized_at=0":     "10",
		"uptime=10 synchronized_at=25":    "25",
		"uptime=10 synchronized_at=9999":  "120",
		"uptime=500 synchronized_at=9999": "500",
	} {
		output, err := exec.CommandContext(t.Context(), "/bin/sh", "-c", variables+fakeCommands+script+"; printf $uptime").CombinedOutput()
		require.NoError(t, err)
		require.Equal(t, expectedUptime, string(output), variables)
	}
}
