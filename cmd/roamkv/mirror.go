package main

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
)

func newMirrorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mirror SOURCE...",
		Short: "Keep a standby current with another cluster",
		Long: `Copy every record of a cluster to the standby at --address, and then each change until the command is stopped.
Each SOURCE is the HTTP address of one node of that cluster. The same command resumes after a crash, from any host.

Only a cluster that 'roamkv init --standby' has created accepts a mirror, and only until 'roamkv promote'.
Its status and its metric roamkv_mirror_lag_seconds show the lag.`,
		Example: "  roamkv mirror east-1:7402 east-2:7402 --source-password-file east.password \\\n" +
			"      --address west-1:7402 --fallback-address west-2:7402,west-3:7402 --password-file west.password",
		Args: cobra.MinimumNArgs(1),
	}
	source := &clientFlags{flags: pflag.NewFlagSet("source", pflag.ContinueOnError), flagPrefix: "source-", config: admin.ClientConfig{KeepsConnections: true}}
	source.flags.StringVar(&source.config.User, "source-user", "", "`name` in the source's users_file (ROAMKV_SOURCE_USER)")
	source.flags.StringVar(&source.passwordFile, "source-password-file", "", "`file` with a password of the source, which may be read-only (ROAMKV_SOURCE_PASSWORD_FILE)")
	source.flags.StringVar(&source.config.AuthorityFile, "source-ca-file", "", "PEM `file` of the authority of the source's TLS certificates (ROAMKV_SOURCE_CA_FILE)")
	command.Flags().AddFlagSet(source.flags)
	const lossFlag = "accept-source-loss"
	acceptedLossEpoch := command.Flags().Uint64(lossFlag, 0, "copy the source although that deletes the records that it has lost; the mirror prints this `number` when it stops")
	var standby *clientFlags
	standby = addClientFlags(command, defaultClientTimeout, func(_ context.Context, _ *admin.Client, arguments []string) error {
		timeout, err := command.Flags().GetDuration("timeout")
		if err != nil {
			return err
		}
		sourceAddresses := strings.Split(strings.Join(arguments, ","), ",") // commas work as in --fallback-address
		source.config.Address, source.config.FallbackAddresses = sourceAddresses[0], sourceAddresses[1:]
		client, err := source.newClient()
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		defer client.Close()
		mirror := backup.Mirror{Source: backup.Connection{Client: client, Timeout: timeout}, Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))}
		if command.Flags().Changed(lossFlag) {
			mirror.AcceptedLossEpoch = acceptedLossEpoch
		}
		// Each client begins at another node.
		addresses := append([]string{standby.config.Address}, standby.config.FallbackAddresses...)
		for index, address := range addresses {
			config := standby.config
			config.Address, config.FallbackAddresses, config.KeepsConnections = address, slices.Concat(addresses[index+1:], addresses[:index]), true
			client, err := admin.NewClient(config)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			defer client.Close()
			mirror.Standby = append(mirror.Standby, backup.Connection{Client: client, Timeout: timeout})
		}
		if err = mirror.Run(command.Context()); command.Context().Err() != nil {
			return nil
		}
		if isUnauthorized(err) && isLoginRefused(command.Context(), client) {
			return source.explainRefusedLogin(err)
		}
		return err
	})
	standby.addFallbackFlag(command)
	command.Flag("fallback-address").Usage = "HTTP `addresses` of other nodes of the standby, separated by commas; the writes are spread over all"
	command.Flag("timeout").Usage = "how long a cluster may fail before a warning"
	return command
}

func isLoginRefused(ctx context.Context, client *admin.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, defaultClientTimeout)
	defer cancel()
	_, err := client.GetStatus(ctx)
	return isUnauthorized(err)
}
