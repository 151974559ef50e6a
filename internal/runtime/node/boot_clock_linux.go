package node

import (
	"os"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// openBootClock returns membership.Config.ReadBootClock, or nil if the host has no such clock.
func openBootClock() func() (bootID uint64, uptime time.Duration) {
	encodedID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	// Kernels without time namespaces lack this file.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	if err != nil || len(encodedID) == 0 || hasClockOffset(string(offsets)) {
		return nil
	}
	bootID := xxh3.Hash(encodedID)
	return func() (uint64, time.Duration) { return bootID, readClock(unix.CLOCK_BOOTTIME) }
}

// hasClockOffset reports whether a time namespace shifts a clock, which the next container might
// not. Each line of offsets has a clock's name, seconds and nanoseconds.
func hasClockOffset(offsets string) bool {
	for line := range strings.Lines(offsets) {
		if fields := strings.Fields(line); len(fields) != 3 || fields[1] != "0" || fields[2] != "0" {
			return true
		}
	}
	return false
}
