package peer

import "syscall"

// newProcessAttributes shields a server from the terminal's SIGINT, which the
// runner handles, and ends it if the runner is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
