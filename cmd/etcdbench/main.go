// Command etcdbench is 'roamkv bench' for etcd, which it runs from PATH with TLS on
// every connection. It is a separate module, so that roamkv does not require gRPC.
//
// A takeover with its first write is one transaction. A fenced write is a put that
// requires the token key's revision, and a read is a linearizable range. Calls that
// wait for a connection share a transaction. Memory durability is --unsafe-no-fsync.
//
// These are the values of --target-option, with their defaults:
//
//	batch        128 calls in a transaction at most
//	in-flight    1 batch of reads, and 1 of writes, for each worker
//	leader-only  true; false spreads the workers over the three members
package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/bench/cli"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/command/terminal"
)

// These exit codes are those of roamkv.
const (
	exitFailure = 1
	exitUsage   = 2
)

func newCommand() *cobra.Command {
	return cli.NewCommand("etcdbench", "etcd", map[string]target.Target{"etcd": etcdTarget{}})
}

func main() {
	err := newCommand().ExecuteContext(terminal.NewSignalContext())
	if errors.As(err, new(cli.UsageError)) {
		os.Exit(exitUsage)
	} else if err != nil {
		os.Exit(exitFailure)
	}
}
