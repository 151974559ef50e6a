package main

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/command/daemon"
	"github.com/roamkv/roamkv/internal/command/devcluster"
)

func newDevCommand() *cobra.Command {
	var config devcluster.Config
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster for development",
		Long: `Run a cluster of real processes on 127.0.0.1 until interrupted. On Linux, it needs no password, and
accepts only clients of the current user and root. Elsewhere it generates a password, and prints how to use it.
Once it is ready, cluster.json in the data directory describes each node, with the
command that restarts it. A node that dies is not restarted.`,
		Args: cobra.NoArgs,
	}
	allowsAllUsers := command.Flags().Bool("all-users", false, "let every local user read and write")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*allowsAllUsers {
			err := daemon.CheckSameUserSupport()
			if config.SameUserOnly, config.RequiresPassword = err == nil, err != nil; err != nil {
				command.PrintErrln("Without --all-users, this cluster requires a password, because", err)
			}
		}
		return runDevCluster(command, config)
	}
	command.Flags().IntVar(&config.NodeCount, "nodes", 3, "number of nodes, each in a zone of its own")
	command.Flags().StringVar(&config.Directory, "data-dir", "", "`directory` to keep the cluster in (default: a temporary one, deleted on exit)")
	command.Flags().IntVar(&config.BasePort, "base-port", 7400, "first `port`; each node takes three: peers, Redis and HTTP")
	addRestoreFlags(command, &config.AwaitedBackup, &config.TokenFloor, &config.Standby)
	return command
}

func runDevCluster(command *cobra.Command, config devcluster.Config) (err error) {
	if err := config.Validate(); err != nil {
		return withExitCode(exitUsage, err)
	}
	if config.Executable, err = os.Executable(); err != nil {
		return err
	}
	if config.Directory == "" {
		if config.Directory, err = os.MkdirTemp("", "roamkv-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(config.Directory)
	}
	signal.Ignore(syscall.SIGPIPE) // which would end this process and leave the nodes running
	ctx := command.Context()
	var outputMutex sync.Mutex
	config.OnExit = func(node devcluster.Node, state *os.ProcessState) {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		if ctx.Err() == nil { // Ctrl-C reaches the nodes too
			command.PrintErrf("%s ended (%v); its command in %s restarts it\n", node.Name, state, devcluster.ManifestFile)
		}
	}
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	printDevCluster(command.OutOrStdout(), cluster, config)
	<-ctx.Done()
	return cluster.Stop()
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster, config devcluster.Config) {
	nodes := cluster.Manifest.Nodes
	rows := newTable(output)
	rows.addRow("NODE", "ZONE", "PID", "REDIS", "HTTP", "LOG")
	for _, node := range nodes {
		rows.addRow(node.Name, node.Zone, node.PID, node.ClientAddress, node.HTTPAddress, node.LogFile)
	}
	_ = rows.flush() // the cluster runs even if nobody reads its output
	if len(nodes) == 1 {
		fmt.Fprintln(output, "\nA single node keeps only one copy of each record.")
	}
	fmt.Fprintf(output, "\nThe cluster is ready, and described in %s. Stop it with Ctrl-C. Try:\n", escapeText(cluster.ManifestPath()))
	if path := cluster.Manifest.PasswordFile; path != "" {
		fmt.Fprintf(output, "  export ROAMKV_PASSWORD_FILE='%s'\n", strings.ReplaceAll(escapeText(path), "'", `'\''`))
		fmt.Fprintln(output, `  export REDISCLI_AUTH=$(cat "$ROAMKV_PASSWORD_FILE")`)
	}
	switch {
	case config.Standby:
		fmt.Fprintf(output, "  roamkv mirror SOURCE --address %s\n", nodes[0].HTTPAddress)
	case config.AwaitedBackup != "":
		fmt.Fprintf(output, "  roamkv restore BACKUP --address %s\n", nodes[0].HTTPAddress)
	default:
		fmt.Fprintf(output, "  redis-cli -u redis://%s ROAM.ACQUIRE device:42\n", nodes[0].ClientAddress)
	}
	fmt.Fprintf(output, "  roamkv status --address %s\n", nodes[0].HTTPAddress)
}
