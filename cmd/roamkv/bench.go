package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/bench/cli"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/roamkvtarget"
	"github.com/roamkv/roamkv/internal/bench/target/valkeytarget"
)

func newBenchCommand() *cobra.Command {
	command := cli.NewCommand("bench", "roamkv", map[string]target.Target{"roamkv": roamkvtarget.Target{}, "valkey": valkeytarget.Target{}})
	command.Example = "  roamkv bench workloads/laptop.json --report report.json"
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if command.Flag("target").Value.String() == "etcd" {
			return errors.New("--target etcd needs the program etcdbench, which has the same flags; install it with 'go -C cmd/etcdbench install'")
		}
		return nil
	}
	return command
}
