package main

import (
	"crypto/x509"
	"errors"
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
			// Only the step after add-ca can replace an expired certificate.
			clusterID, expiresAt, err := validateCredentials(arguments[0], name == "add-ca")
			if err != nil && name != "show" {
				return fmt.Errorf("%s has changed %s, but nodes cannot use the result: %w", name, arguments[0], err)
			} else if err != nil {
				return err
			}
			result := map[string]any{"cluster_id": clusterID, "expires_at": expiresAt}
			return printResult(command, result, func(output io.Writer) error {
				rows := newTable(output)
				rows.addRow("Cluster id:", clusterID)
				rows.addRow("Expires:", expiresAt.Format(time.DateOnly))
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

func validateCredentials(directory string, allowsExpired bool) (clusterID string, expiresAt time.Time, err error) {
	loaded, err := credentials.Load(directory)
	if err == nil {
		return loaded.ClusterID(), loaded.ExpiresAt(), nil
	}
	if invalid, found := errors.AsType[x509.CertificateInvalidError](err); found && allowsExpired && errors.Is(err, credentials.ErrExpired) {
		expiresAt = invalid.Cert.NotAfter
		clusterID, err = credentials.ReadClusterID(directory)
	}
	return clusterID, expiresAt, err
}
