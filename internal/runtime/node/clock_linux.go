package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBootTime returns a clock that differs from the time since origin only by counting suspends.
func readBootTime(time.Time) time.Duration { return readClock(unix.CLOCK_BOOTTIME) }
