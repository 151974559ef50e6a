//go:build !linux

package node

import "time"

// openBootClock returns nil, so only wall clocks measure an outage of all nodes.
func openBootClock() func() (bootID uint64, uptime time.Duration) { return nil }
