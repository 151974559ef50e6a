//go:build !roamkv_portable

package timesync

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const actionVariable = "TIMESYNC_TEST_SECCOMP_ACTION"

// filterQuery makes the kernel answer adjtimex with action, in all threads of this process.
func filterQuery(t *testing.T, action uint32) {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_ADJTIMEX, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: action},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	runtime.LockOSThread()
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program)))
	require.Zero(t, errno)
}

func TestQuerySurvivesEverySeccompAction(t *testing.T) {
	if action, err := strconv.ParseUint(os.Getenv(actionVariable), 10, 32); err == nil {
		filterQuery(t, uint32(action))
		fmt.Printf("safe %t, synchronized %t\n", isQuerySafe(), IsSynchronized())
		return
	}
	for action, expected := range map[uint32]string{
		unix.SECCOMP_RET_KILL_PROCESS:               "safe false, synchronized false",
		unix.SECCOMP_RET_KILL_THREAD:                "safe false, synchronized false",
		unix.SECCOMP_RET_TRAP:                       "safe false, synchronized false",
		unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM): fmt.Sprintf("safe %t, synchronized false", isQuerySafe()),
		unix.SECCOMP_RET_ALLOW:                      fmt.Sprintf("safe %t", isQuerySafe()),
		// The call succeeds without running, so the maximum error stays 0.
		unix.SECCOMP_RET_ERRNO: fmt.Sprintf("safe %[1]t, synchronized %[1]t", isQuerySafe()),
	} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), fmt.Sprint(actionVariable, "=", action))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "action %#x: %s", action, output)
		require.Contains(t, string(output), expected, "action %#x", action)
	}
}

func TestClockIsNotCorrectedUntilDaemonHasMeasuredIt(t *testing.T) {
	for name, test := range map[string]struct {
		state    unix.Timex
		expected bool
	}{
		"boot":                          {unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 16_000_000, Esterror: 16_000_000}, false},
		"start of NTPsec":               {unix.Timex{Status: unix.STA_PLL, Maxerror: 16, Esterror: 16}, false},
		"NTPsec without a server":       {unix.Timex{Status: unix.STA_PLL | unix.STA_NANO, Maxerror: 1_800_016, Esterror: 16}, false},
		"NTPsec with a jitter of 16 us": {unix.Timex{Status: unix.STA_PLL | unix.STA_NANO, Offset: -900, Maxerror: 24_000, Esterror: 16}, true},
		"chrony without rtcsync":        {unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 2_000, Esterror: 16}, true},
		"systemd-timesyncd":             {unix.Timex{Status: unix.STA_PLL | unix.STA_NANO, Maxerror: 500}, true},
	} {
		require.Equal(t, test.expected, isCorrected(&test.state), name)
	}
}
