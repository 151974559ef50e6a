package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

func newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Create and rotate the certificates with which nodes authenticate each other",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	create := func(directory string) error {
		_, err := credentials.Create(directory)
		return err
	}
	command.AddCommand(
		newCredentialsStep("create", "Create a new cluster's id, certificate authority and node certificate", create,
			"Copy ca.crt, node.crt and node.key to every node. Keep ca.key elsewhere: only rotation needs it."),
		newCredentialsStep("show", "Validate credentials, and print their cluster id and expiry", func(string) error { return nil }, ""),
		newCredentialsStep("renew", "Issue a new node certificate and key", credentials.Renew,
			"Copy node.crt and node.key to every node. Running nodes load them within seconds."),
		newCredentialsStep("add-ca", "Begin to rotate the certificate authority: trust a new one too", credentials.AddAuthority,
			"Copy ca.crt to every node, then run 'roamkv credentials renew'."),
		newCredentialsStep("remove-old-ca", "Finish rotating the certificate authority: trust only the new one", credentials.RemoveOldAuthorities,
			"Copy ca.crt to every node. Certificates from the old authority are then refused."),
	)
	return command
}

// newCredentialsStep returns a command that applies change to a directory, then
// validates and describes it.
func newCredentialsStep(name, summary string, change func(directory string) error, nextStep string) *cobra.Command {
	command := &cobra.Command{
		Use:               name + " DIRECTORY",
		Short:             summary,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := change(arguments[0]); err != nil {
				return err
			}
			loaded, err := credentials.Load(arguments[0])
			if err != nil {
				return err
			}
			result := map[string]any{"cluster_id": loaded.ClusterID(), "expires_at": loaded.ExpiresAt()}
			return printResult(command, result, func(output io.Writer) error {
				rows := newTable(output)
				rows.addRow("Cluster id:", loaded.ClusterID())
				rows.addRow("Expires:", loaded.ExpiresAt().Format(time.DateOnly))
				if nextStep != "" {
					defer fmt.Fprintln(output, nextStep)
				}
				return rows.flush()
			})
		},
	}
	addJSONFlag(command)
	return command
}
