package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/daemon"
)

const settingsHelp = `Each setting is also an environment variable and a key of the TOML file: --data-dir is
ROAMKV_DATA_DIR and data_dir. Flags override the environment, which overrides the file.`

// nodeFlags are the settings of a node, which serve and init share.
type nodeFlags struct {
	settings   daemon.Settings
	flags      *pflag.FlagSet
	configFile string
}

func addNodeFlags(command *cobra.Command) *nodeFlags {
	f := &nodeFlags{}
	f.flags = f.settings.DefineFlags()
	command.Flags().SortFlags = false
	command.Flags().StringVar(&f.configFile, "config", "", "TOML `file` of settings (ROAMKV_CONFIG)")
	command.Flags().AddFlagSet(f.flags)
	return f
}

func (f *nodeFlags) loadSettings() (daemon.Settings, error) {
	err := daemon.ApplyEnvironment(f.flags)
	if path := cmp.Or(f.configFile, os.Getenv(daemon.EnvironmentPrefix+"CONFIG")); err == nil && path != "" {
		err = daemon.ApplyFile(f.flags, path)
	}
	if err == nil {
		err = f.settings.Resolve()
	}
	return f.settings, withExitCode(exitUsage, err)
}

func (f *nodeFlags) printSettings(output io.Writer) error {
	rows := newTable(output)
	rows.addRow("SETTING", "VALUE")
	f.flags.VisitAll(func(flag *pflag.Flag) { rows.addRow(flag.Name, cmp.Or(flag.Value.String(), "-")) })
	defer fmt.Fprintln(output, "\nThe configuration is valid.")
	return rows.flush()
}

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long:  "Run one node. SIGTERM drains it first; SIGINT, or a second signal, stops it at once.\n\n" + settingsHelp,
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
		signals := make(chan os.Signal, 2)
		signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
		defer signal.Stop(signals)
		if command.Context().Err() != nil {
			return nil // a signal came before Notify
		}
		// The command's context ends at the first signal, and a drain continues after it.
		ctx, stopScaling := context.WithCancel(context.WithoutCancel(command.Context()))
		defer stopScaling()
		go daemon.ScaleProcessors(ctx)
		return daemon.Run(settings, getBuildInfo().Version, settings.NewLogger(command.ErrOrStderr()), signals)
	}
	return command
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster in the data directory of its first node",
		Long: `Create a cluster in the data directory of its first node, given that node's settings.
Run it once in the life of the cluster, on one node. Every other node, and a node that
has lost its disk, needs only 'roamkv serve'.

` + settingsHelp,
		Args: cobra.NoArgs,
	}
	var options roamkv.ClusterOptions
	command.Flags().IntVar(&options.Nodes, "nodes", 3, "nodes that must join before the cluster serves")
	command.Flags().IntVar(&options.Partitions, "partitions", 4096, "groups into which keys are hashed; at least four per node of the largest size")
	command.Flags().StringVar((*string)(&options.Durability), "durability", string(roamkv.DiskDurability),
		"when a write is acknowledged: once two zones have it on disk, or in memory")
	addTokenFloorFlag(command, &options.TokenFloor)
	_ = command.RegisterFlagCompletionFunc("durability", cobra.FixedCompletions(
		[]string{string(roamkv.DiskDurability), string(roamkv.MemoryDurability)}, cobra.ShellCompDirectiveNoFileComp))
	addJSONFlag(command)
	flags := addNodeFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := flags.loadSettings()
		if err != nil {
			return err
		}
		if options.Nodes < 1 || options.Partitions < 1 {
			return withExitCode(exitUsage, fmt.Errorf("--nodes is %d and --partitions is %d, but both must be positive", options.Nodes, options.Partitions))
		}
		settings.Node.Logger = settings.NewLogger(command.ErrOrStderr())
		if err := roamkv.CreateCluster(settings.Node, options); err != nil {
			return err
		}
		result := map[string]any{"data_dir": settings.Node.DataDir, "nodes": options.Nodes, "partitions": options.Partitions, "durability": options.Durability}
		return printMessage(command, result, "Created a cluster in %s. Run 'roamkv serve' on each node; the cluster serves once %d have joined.",
			settings.Node.DataDir, options.Nodes)
	}
	return command
}

func addTokenFloorFlag(command *cobra.Command, tokenFloor *uint64) {
	command.Flags().Uint64Var(tokenFloor, "token-floor", 0, "make every fencing token higher than this; 'roamkv restore --check' prints it")
}
