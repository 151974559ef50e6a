package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/roamkv/roamkv/internal/command/daemon"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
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
	if errors.Is(err, credentials.ErrNotYetValid) || errors.Is(err, credentials.ErrExpired) {
		// A service manager does not restart after a usage error, and a time daemon may yet set the clock.
		return f.settings, err
	}
	return f.settings, withExitCode(exitUsage, err)
}

// formatSetting describes a default that the node computes, since its zero value would mislead.
func formatSetting(flag *pflag.Flag) string {
	value := flag.Value.String()
	if index := strings.Index(flag.Usage, "(default: "); index >= 0 && value == flag.DefValue {
		return flag.Usage[index:]
	}
	return cmp.Or(value, "-")
}

func (f *nodeFlags) printSettings(output io.Writer) error {
	rows := newTable(output)
	rows.addRow("SETTING", "VALUE")
	f.flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Hidden {
			rows.addRow(flag.Name, formatSetting(flag))
		}
	})
	defer fmt.Fprintln(output, "\nThe configuration is valid.")
	return rows.flush()
}
