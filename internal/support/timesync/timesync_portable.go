//go:build !linux || roamkv_portable

package timesync

func querySynchronization() bool { return false }
