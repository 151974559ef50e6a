package nonblocking

import "golang.org/x/sys/unix"

// hangUpEvents needs POLLRDHUP, because Linux sets POLLHUP only once both directions have closed.
const hangUpEvents = unix.POLLHUP | unix.POLLRDHUP
