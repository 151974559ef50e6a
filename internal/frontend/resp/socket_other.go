//go:build !linux

package resp

import "time"

// getMinRoundTrip returns 0, which stands for no measurement.
func getMinRoundTrip(uintptr) time.Duration { return 0 }

// getInputAge has no measurement.
func getInputAge(uintptr) (age time.Duration, isMeasured bool) { return 0, false }

func hasEmptySendQueue(uintptr) bool { return false }
