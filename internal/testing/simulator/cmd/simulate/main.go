// Command simulate runs seeded schedules of the protocol simulator.
//
//	simulate -seed 1 -count 100000 -workers 8    run a range of seeds
//	simulate 17 4711                             run the listed seeds
//	simulate -seed 4711 -trace                   print every step of one seed
//	simulate -fleet 1000                         form a large cluster and crash nodes
//
// It exits with status 1 if any schedule violates a check.
//
// # Reading a trace
//
//	grep -vE ' (recv|lost|cut|call|return) ' trace.txt    faults, maps and log lines
//	grep -E 'k0|fault| map ' trace.txt                    one key
//
// Each line starts with the simulated time. In "recv n1:2>n0:1 (5>3 e12) lookup.Request",
// n1:2 and n0:1 are addresses, 5 and 3 are incarnations, and 12 is the sender's epoch.
// In a history, "!" marks the operations that could not be ordered.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/testing/simulator"
)

func main() {
	var seeds seedSet
	flag.Uint64Var(&seeds.first, "seed", 1, "first seed")
	flag.Uint64Var(&seeds.count, "count", 1, "number of consecutive seeds")
	workerCount := flag.Int("workers", runtime.GOMAXPROCS(0), "number of concurrent schedules")
	maxFailures := flag.Int("max-failures", 20, "stop after this many failed seeds")
	isTraced := flag.Bool("trace", false, "print every step of the first seed")
	fleetSize := flag.Int("fleet", 0, "run the formation and crash scenario with this many nodes")
	handshakeTime := flag.Duration("handshake", 1200*time.Microsecond, "with -fleet, the CPU time of one side of a TLS handshake")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := seeds.parseList(flag.Args())
	switch {
	case err != nil:
	case seeds.count == 0 || *workerCount < 1 || *maxFailures < 1:
		err = fmt.Errorf("expected positive -count, -workers and -max-failures; got %q", os.Args[1:])
	case *fleetSize != 0:
		stop()
		err = simulator.RunFleet(seeds.first, *fleetSize, *handshakeTime, os.Stdout)
	case *isTraced:
		stop()
		err = traceSeed(seeds.first)
	default:
		err = runSeeds(ctx, seeds, *workerCount, *maxFailures)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

func traceSeed(seed uint64) error {
	output := bufio.NewWriter(os.Stdout)
	defer output.Flush()
	result := simulator.Run(seed, output)
	fmt.Fprintf(output, "digest %016x\n", result.Digest)
	return result.Err
}
