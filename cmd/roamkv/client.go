package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/roamkv/roamkv/internal/command/daemon"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

const (
	defaultClientTimeout = 15 * time.Second
	// actionTimeout exceeds a node's default timeouts for a drain and a removal.
	actionTimeout     = admin.RemovalTimeout + time.Minute
	completionTimeout = time.Second
	// diagnosisTimeout limits the request for the status that follows a failed request.
	diagnosisTimeout = time.Second
)

// clientFlags select the node that a command calls.
type clientFlags struct {
	flags        *pflag.FlagSet
	config       admin.ClientConfig
	passwordFile string
	// flagPrefix precedes the names of the flags of a second cluster.
	flagPrefix string
}

// addClientFlags makes command call run with a client of the node that its flags select.
func addClientFlags(command *cobra.Command, defaultTimeout time.Duration, run func(ctx context.Context, client *admin.Client, arguments []string) error) *clientFlags {
	f := &clientFlags{flags: pflag.NewFlagSet("client", pflag.ContinueOnError)}
	f.flags.StringVar(&f.config.Address, "address", daemon.DefaultHTTPAddress, "HTTP `address` of a node: host:port or a URL (ROAMKV_ADDRESS)")
	f.flags.StringVar(&f.config.User, "user", "", "`name` in the node's users_file, whose password is in --password-file (ROAMKV_USER)")
	f.flags.StringVar(&f.passwordFile, "password-file", "", "`file` with the password (ROAMKV_PASSWORD_FILE; default: the generated one of your node at --address)")
	f.flags.StringVar(&f.config.AuthorityFile, "ca-file", "", "PEM `file` of the authority of the node's TLS certificate (ROAMKV_CA_FILE)")
	command.Flags().AddFlagSet(f.flags)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait for the reply")
	addJSONFlag(command)
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return withExitCode(exitUsage, fmt.Errorf("--timeout is %v, but must be positive", *timeout))
		}
		client, err := f.newClient()
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		defer client.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		err = run(ctx, client, arguments)
		if reply, found := errors.AsType[*admin.Error](err); found && (reply.IsUnanswered || reply.Code == admin.CodeUnavailable) {
			return addDiagnosis(command.Context(), client, err, reply.IsUnanswered)
		}
		if isUnauthorized(err) {
			return f.explainRefusedLogin(err)
		}
		return err
	}
	return f
}

func isUnauthorized(err error) bool {
	reply, found := errors.AsType[*admin.Error](err)
	return found && reply.Code == admin.CodeUnauthorized
}

// explainRefusedLogin names the flags that may be missing. The result does not wrap err, so that only one cluster's flags are named.
func (f *clientFlags) explainRefusedLogin(err error) error {
	message := err.Error()
	if f.passwordFile == "" {
		message += fmt.Sprintf("; pass --%spassword-file with the node's password_file or, if it has none, the file \"password\" in its data directory", f.flagPrefix)
	}
	if f.config.User == "" {
		message += fmt.Sprintf("; a password from a users_file needs --%suser too", f.flagPrefix)
	}
	return errors.New(message)
}

// addFallbackFlag is for a command that makes many calls.
func (f *clientFlags) addFallbackFlag(command *cobra.Command) {
	f.config.KeepsConnections = true
	command.Flags().StringSliceVar(&f.config.FallbackAddresses, "fallback-address", nil, "HTTP `addresses` of other nodes, which are tried in turn when one fails, separated by commas")
}

// addDiagnosis adds to err the outages that the node reports. A request that times out before the node does learns of none.
func addDiagnosis(ctx context.Context, client *admin.Client, err error, isUnanswered bool) error {
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	status, statusErr := client.GetStatus(ctx)
	if isUnanswered && statusErr != nil {
		return fmt.Errorf("%w\nthe node sends no status either; check whether it is paused or overloaded", err)
	}
	if isUnanswered && !monitor.HasCritical(status.Problems) {
		return fmt.Errorf("%w\nthe node runs and reports no outage; raise --timeout", err)
	}
	for _, problem := range status.Problems {
		if problem.IsCritical {
			err = fmt.Errorf("%w\nthe node reports: %s", err, problem)
		}
	}
	return err
}

func (f *clientFlags) newClient() (_ *admin.Client, err error) {
	if err := daemon.ApplyEnvironment(f.flags); err != nil {
		return nil, err
	}
	if f.passwordFile == "" && f.config.User != "" {
		return nil, fmt.Errorf("--%[1]suser %[2]q requires --%[1]spassword-file", f.flagPrefix, f.config.User)
	}
	if f.passwordFile == "" {
		f.passwordFile = daemon.FindPasswordFile(f.config.Address)
	}
	if f.config.Password, err = access.ReadPassword(f.passwordFile); err != nil {
		return nil, err
	}
	return admin.NewClient(f.config)
}

// completeNodeNames offers the members, and the absent nodes that the status mentions.
func (f *clientFlags) completeNodeNames(command *cobra.Command, _ []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	client, err := f.newClient()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	var names []string
	for _, member := range status.Nodes {
		names = append(names, member.Name)
	}
	for _, waiting := range status.Health.Waiting {
		names = append(names, waiting.Node)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !isPrintable(name) }), cobra.ShellCompDirectiveNoFileComp
}
