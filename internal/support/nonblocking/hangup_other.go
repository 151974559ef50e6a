//go:build !linux

package nonblocking

import "golang.org/x/sys/unix"

const hangUpEvents = unix.POLLHUP
