//go:build !linux

package node

import "time"

// readBootTime reports no suspend, because CLOCK_MONOTONIC_RAW of macOS counts them itself.
func readBootTime(origin time.Time) time.Duration { return time.Since(origin) }
