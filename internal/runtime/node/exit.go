package node

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/runtime/exitwatcher"
)

// openExitWatcher adds the node's exit watcher, if it has one, to coreConfig (M13).
func (n *Node) openExitWatcher(coreConfig *core.Config) error {
	sharedFile := n.config.ExitWatcherFile
	if sharedFile == "" && !exitwatcher.IsEnabled() {
		return nil
	}
	link, err := exitwatcher.Open(exitwatcher.Config{SharedFile: sharedFile, CredentialsDirectory: n.config.CredentialsDir, Logger: n.logger})
	switch {
	case err == nil:
		n.exitWatcher, coreConfig.ExitWatcher, coreConfig.Membership.HasExitWatcher = link, link, true
	case sharedFile != "":
		return fmt.Errorf("exit watcher file: %w", err)
	default: // as in a sandbox without robust futexes
		n.logger.Warn("running without an exit watcher, so the cluster notices a crash only when the lease expires", "error", err)
	}
	return nil
}

func (n *Node) closeExitWatcher() error {
	if n.exitWatcher == nil {
		return nil
	}
	return n.exitWatcher.Close()
}

// GetExitWatcherPID returns the id of the child process that watches this node, or 0.
func (n *Node) GetExitWatcherPID() int {
	if n.exitWatcher == nil {
		return 0
	}
	return n.exitWatcher.GetChildPID()
}
