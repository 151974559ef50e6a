// Memoryload is one server's share of the load of scripts/bench-memory. It embeds
// a node, or else is a client of a Redis port. It keeps no history, and nothing for
// a record but a pointer to its handle, so an embedded node's process measures the node.
//
// Each line of standard input is a command, which one line of output answers:
//
//	grow COUNT           adds and holds records until there are COUNT
//	write RATE SECONDS   overwrites random records, and prints the p99 in milliseconds
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	growthConcurrency = 128
	writeConcurrency  = 1024
)

type load struct {
	store       store
	value       string
	recordCount int
}

func main() {
	var options storeOptions
	flag.StringVar(&options.node.Name, "name", "", "name of the embedded node, and prefix of the keys")
	flag.StringVar(&options.node.DataDir, "data-dir", "", "of the embedded node")
	flag.StringVar(&options.node.CredentialsDir, "credentials-dir", "", "of the embedded node")
	flag.StringVar(&options.node.ListenAddress, "listen-address", "", "of the embedded node")
	flag.StringVar(&options.node.Zone, "zone", "", "of the embedded node")
	flag.StringVar(&options.seeds, "join", "", "addresses of nodes, separated by commas")
	flag.StringVar(&options.redisAddress, "redis-address", "", "use this server instead of embedding a node")
	flag.BoolVar(&options.isValkey, "valkey", false, "the server has no ROAM.ACQUIRE")
	valueBytes := flag.Int("value-bytes", 1024, "size of a record")
	flag.Parse()

	opened, err := openStore(options)
	if err != nil {
		log.Fatal(err)
	}
	l := load{store: opened, value: strings.Repeat("v", *valueBytes)}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		answer, err := l.runCommand(lines.Text())
		if err != nil {
			log.Fatalf("%s: %v", lines.Text(), err)
		}
		fmt.Println(answer)
	}
}

func (l *load) runCommand(line string) (answer float64, err error) {
	var count, rate, seconds int
	if _, err := fmt.Sscanf(line, "grow %d", &count); err == nil {
		return float64(count), l.addRecords(count)
	}
	if _, err := fmt.Sscanf(line, "write %d %d", &rate, &seconds); err != nil {
		return 0, err
	}
	p99, err := l.overwriteRecords(rate, seconds)
	return p99.Seconds() * 1000, err
}

func (l *load) addRecords(totalCount int) error {
	l.store.reserve(totalCount)
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(growthConcurrency)
	for ; l.recordCount < totalCount; l.recordCount++ {
		index := l.recordCount
		group.Go(func() error {
			if err := l.store.acquire(ctx, index); err != nil {
				return err
			}
			return l.store.set(ctx, index, l.value)
		})
	}
	return group.Wait()
}

// overwriteRecords is an open loop: latency runs from the scheduled time.
func (l *load) overwriteRecords(rate, seconds int) (p99 time.Duration, err error) {
	const sampleInterval = 16
	latencies := make([]time.Duration, rate*seconds/sampleInterval+1)
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(writeConcurrency)
	start := time.Now()
	for number := range rate * seconds {
		scheduledAt := start.Add(time.Duration(number*1000/rate) * time.Millisecond)
		time.Sleep(time.Until(scheduledAt))
		group.Go(func() error {
			err := l.store.set(ctx, rand.IntN(l.recordCount), l.value)
			if number%sampleInterval == 0 {
				latencies[number/sampleInterval] = time.Since(scheduledAt)
			}
			return err
		})
	}
	err = group.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100], err
}
