// Package nonblocking reads and writes descriptors that are in non-blocking mode,
// such as those of a syscall.RawConn. A call that would wait fails with EAGAIN.
// It also has other system calls that cannot block.
package nonblocking
