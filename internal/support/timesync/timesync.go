// Package timesync asks the kernel whether a time daemon has synchronized the wall clock.
package timesync

// IsSynchronized returns false after a boot or a manual step until a daemon has corrected the clock, and some hours
// after the daemon's last update. It always returns false if the system lacks or refuses the query. It changes nothing.
func IsSynchronized() bool { return querySynchronization() }
