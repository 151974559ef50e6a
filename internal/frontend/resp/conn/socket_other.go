//go:build !linux

package conn

import "time"

// getMinRoundTrip returns 0, which stands for no measurement.
func getMinRoundTrip(uintptr) time.Duration { return 0 }
