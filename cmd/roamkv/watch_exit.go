package main

import (
	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/runtime/exitwatcher"
)

func newWatchExitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "watch-exit FILE",
		Short: "Report a node's crashes from outside its container",
		Long: "Report the crashes of the node whose exit-watcher-file is FILE, until stopped.\n" +
			"Run it on the node's host, as the same user, with the credentials directory at the same path.\n" +
			"Share the node's PID namespace, or a node that is starved of CPU is expelled like a frozen one.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return exitwatcher.WatchFile(command.Context(), arguments[0])
		},
	}
}
