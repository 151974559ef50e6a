package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/command/daemon"
)

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long:  "Run one node. SIGTERM drains it first; SIGINT, or a second signal, stops it without a drain. SIGHUP is ignored.\n\n" + settingsHelp,
		Args:  cobra.NoArgs,
	}
	isCheck := command.Flags().Bool("check", false, "check and print the configuration, and exit")
	flags := addNodeFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := flags.loadSettings()
		if err != nil {
			return err
		}
		if *isCheck {
			return flags.printSettings(command.OutOrStdout())
		}
		daemon.AbortOnCrash()
		if command.ErrOrStderr() == os.Stderr {
			command.SetErr(daemon.RelayStderr())
		}
		// A write to the log would otherwise end the process if a pipe is closed, or stop it in the background of a terminal.
		signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
		signals := make(chan os.Signal, 16)
		signal.Notify(signals, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer signal.Stop(signals)
		if command.Context().Err() != nil {
			return nil // a signal came before Notify
		}
		// The command's context ends at the first signal, and a drain continues after it.
		ctx, stopScaling := context.WithCancel(context.WithoutCancel(command.Context()))
		defer stopScaling()
		go daemon.ScaleGCPercent(ctx)
		return daemon.Run(settings, getBuildInfo().Version, settings.NewLogger(command.ErrOrStderr()), signals)
	}
	return command
}
