package main

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// version overrides the module version: go build -ldflags "-X main.version=v1.2.3".
var version string

type buildInfo struct {
	Version        string `json:"version"`
	GoVersion      string `json:"go_version"`
	MinWireVersion int    `json:"min_wire_version"`
	MaxWireVersion int    `json:"max_wire_version"`
}

func getBuildInfo() buildInfo {
	var moduleVersion string
	if info, found := debug.ReadBuildInfo(); found {
		moduleVersion = info.Main.Version
	}
	return buildInfo{cmp.Or(version, moduleVersion, "(devel)"), runtime.Version(), wire.MinVersion, wire.Version}
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version, and the wire versions that this binary speaks",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			info := getBuildInfo()
			return printMessage(command, info, "roamkv %s (%s, wire versions %d to %d)",
				info.Version, info.GoVersion, info.MinWireVersion, info.MaxWireVersion)
		},
	}
	addJSONFlag(command)
	return command
}
