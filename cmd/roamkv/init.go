package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/command/daemon"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster in the data directory of its first node",
		Long: `Create a cluster in the data directory of its first node, given that node's settings.
Run it once in the life of the cluster, on one node. Every other node, and a node that
has lost its disk, needs only 'roamkv serve'.

` + settingsHelp,
		Example: "  roamkv init --config roamkv.toml --coordinators edge-1,edge-2,edge-3",
		Args:    cobra.NoArgs,
	}
	var options roamkv.ClusterOptions
	command.Flags().IntVar(&options.Nodes, "nodes", 3, "nodes that must join before the cluster serves; a cluster of 1 cannot grow")
	command.Flags().StringSliceVar(&options.Coordinators, "coordinators", nil,
		"`names` of three of those nodes (of both, if there are two), this one included, separated by commas")
	command.Flags().IntVar(&options.Partitions, "partitions", 4096, "groups into which keys are hashed; at least four per node of the largest size")
	command.Flags().StringVar((*string)(&options.Durability), "durability", string(roamkv.DiskDurability),
		"when a write is acknowledged: once three nodes have it on disk, or in memory")
	command.Flags().IntVar(&options.NodesPerVoter, "nodes-per-voter", 0,
		"store the copies on one node in this many, and on at least six (default: 2, but from 16 nodes on at least 48 or all)")
	command.Flags().DurationVar(&options.Settings.LeaseDuration, "lease-duration", clustermap.DefaultParameters.LeaseDuration, leaseDurationUsage)
	daemon.DefineSize(command.Flags(), &options.Settings.MaxKeyBytes, "max-key-bytes", 0, "limit on a key (default: 1KiB)")
	daemon.DefineSize(command.Flags(), &options.Settings.MaxRecordBytes, "max-record-bytes", 0, "limit on a record (default: 1MiB)")
	addRestoreFlags(command, &options.AwaitedBackup, &options.TokenFloor, &options.Standby)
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
		if options.Nodes > 1 && len(options.Coordinators) == 0 {
			return withExitCode(exitUsage, errors.New("--coordinators is missing; give the names of the first nodes, as in --coordinators edge-1,edge-2,edge-3"))
		}
		settings.Node.Logger = settings.NewLogger(command.ErrOrStderr())
		if err := roamkv.CreateCluster(settings.Node, options); err != nil {
			return err
		}
		result := map[string]any{"data_dir": settings.Node.DataDir, "nodes": options.Nodes, "partitions": options.Partitions, "durability": options.Durability}
		return printMessage(command, result, "Created a cluster in %s. Run 'roamkv serve' on each node; the cluster serves once its node count is %d.",
			settings.Node.DataDir, options.Nodes)
	}
	return command
}

func addRestoreFlags(command *cobra.Command, awaitedBackup *string, tokenFloor *uint64, isStandby *bool) {
	command.Flags().StringVar(awaitedBackup, "restore", "", "serve no client until the backup with this `id` is restored; 'roamkv restore --check' prints it")
	command.Flags().Uint64Var(tokenFloor, "token-floor", 0, "make every fencing token higher than this, for a cluster that replaces another")
	command.Flags().BoolVar(isStandby, "standby", false, "accept only the writes of 'roamkv mirror', and serve no client until 'roamkv promote'")
	command.MarkFlagsMutuallyExclusive("restore", "standby")
}
