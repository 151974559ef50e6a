package roamkv

import "github.com/roamkv/roamkv/internal/runtime/exitwatcher"

// EnableExitWatcher makes the cluster notice a crash of this process in milliseconds,
// instead of when its lease expires. Call it as the first statement of main.
//
// Each node then runs this executable a second time, as a small child process that
// reports the node's exit and ends with it. In that child, package initializers run
// as usual, and EnableExitWatcher does not return. To keep the watcher out of the
// executable, use [Config.ExitWatcherFile] instead.
//
// It calls [runtime/debug.SetCrashOutput], so that a panic is reported before its
// stack traces are printed. It has no effect on systems other than Linux.
func EnableExitWatcher() { exitwatcher.Enable() }
