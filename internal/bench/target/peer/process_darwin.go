package peer

import "syscall"

// newProcessAttributes shields a server from the terminal's SIGINT, which the runner handles.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
