package daemon

import (
	"os"
	"runtime/debug"
	"syscall"
)

// AbortOnCrash makes a panic or a fatal error end the process with SIGABRT. The Go
// runtime would exit with 2, which a service manager takes for an invalid
// configuration, and does not restart. It affects the whole process, so only a
// main function may call it.
func AbortOnCrash() {
	// A core dump holds records and keys, and delays the restart while it is written.
	var limit syscall.Rlimit
	if os.Getenv("GOTRACEBACK") != "crash" && syscall.Getrlimit(syscall.RLIMIT_CORE, &limit) == nil {
		limit.Cur = 0
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &limit) // lowering a limit cannot fail
		// Linux ignores the limit if core_pattern is a pipe, so exclude all memory too. Unlike
		// PR_SET_DUMPABLE, this leaves profilers working. Other systems lack the file.
		_ = os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0)
	}
	debug.SetTraceback("crash")
}
