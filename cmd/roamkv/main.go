// Command roamkv runs and operates a roamkv cluster. See docs/cli.md.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/command/daemon"
	"github.com/roamkv/roamkv/internal/command/terminal"
)

// The groups of commands in the help text.
const (
	groupRun     = "run"
	groupOperate = "operate"
	groupRecords = "records"
)

func main() {
	daemon.EnableStderrRelay()
	roamkv.EnableExitWatcher()
	os.Exit(runCommand(terminal.NewSignalContext(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "roamkv",
		Short:         "A clustered key-value store in which each record lives on the server that uses it",
		Version:       getBuildInfo().Version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addGroup := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, command := range commands {
			command.GroupID = id
			root.AddCommand(command)
		}
	}
	addGroup(groupRun, "Run nodes:",
		newDevCommand(),
		newCredentialsCommand(),
		newInitCommand(),
		newServeCommand(),
		newWatchExitCommand(),
		newBenchCommand(),
	)
	addGroup(groupOperate, "Operate a cluster:",
		newStatusCommand(),
		newConfigureCommand(),
		newSafeToStopCommand(),
		newRollCommand(),
		newDrainCommand(),
		newRemoveCommand(),
		newAcknowledgeLossCommand(),
		newStepTimeCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newImportCommand(),
		newMirrorCommand(),
		newPromoteCommand(),
	)
	addGroup(groupRecords, "Inspect records:",
		newGetCommand(),
		newSetCommand(),
		newDeleteCommand(),
		newScanCommand(),
		newChangesCommand(),
		newLocateCommand(),
		newReleaseCommand(),
		newHotKeysCommand(),
	)
	root.AddCommand(newVersionCommand())
	return root
}

// runCommand runs one command line and returns its exit code.
func runCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	hasRun := false
	trackRun(root, &hasRun)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	printError(command, err)
	if !hasRun {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return getExitCode(err)
}

// printError prints the error that ends a command. A node must exit even if its log
// is blocked, or nothing restarts it.
func printError(command *cobra.Command, err error) {
	printed := make(chan struct{})
	go func() {
		defer close(printed)
		command.PrintErrln("roamkv:", escapeLines(err.Error()))
	}()
	var timeout <-chan time.Time
	if command.Name() == "serve" {
		timeout = time.After(time.Second)
	}
	select {
	case <-printed:
	case <-timeout:
	}
}

// trackRun sets hasRun when a command starts. Cobra's own errors, which are all
// usage errors, have no type, but they come before that.
func trackRun(command *cobra.Command, hasRun *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasRun = true
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		trackRun(child, hasRun)
	}
}
