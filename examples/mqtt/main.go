// Mqtt runs a cluster of mochi-mqtt brokers that share only roamkv. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
)

func main() {
	roamkv.EnableExitWatcher()
	directory := flag.String("dir", "mqtt-data", "directory for the credentials and each broker's data")
	clientList := flag.String("listen", "127.0.0.1:1883,127.0.0.1:1884,127.0.0.1:1885", "MQTT address of each broker")
	nodeList := flag.String("nodes", "127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413", "roamkv address of each broker")
	onlyIndex := flag.Int("only", -1, "run only the broker with this `index`; start 0 first")
	flag.Parse()
	clientAddresses, nodeAddresses := strings.Split(*clientList, ","), strings.Split(*nodeList, ",")
	if len(clientAddresses) != len(nodeAddresses) || len(nodeAddresses) < max(3, *onlyIndex+1) {
		log.Fatal("-listen and -nodes must have the same number of addresses: at least 3, and more than -only")
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	brokers, ctx := errgroup.WithContext(ctx)
	for index, address := range nodeAddresses {
		name := fmt.Sprint("broker-", index)
		config := roamkv.Config{
			Name: name, Zone: name, ListenAddress: address, Join: nodeAddresses, GracePeriod: gracePeriod,
			DataDir: filepath.Join(*directory, name), CredentialsDir: filepath.Join(*directory, "credentials"),
		}
		if *onlyIndex >= 0 && index != *onlyIndex {
			continue
		}
		if _, err := os.Stat(config.CredentialsDir); index == 0 && errors.Is(err, fs.ErrNotExist) {
			options := roamkv.ClusterOptions{Coordinators: []string{"broker-0", "broker-1", "broker-2"}}
			if err := errors.Join(roamkv.CreateCredentials(config.CredentialsDir), roamkv.CreateCluster(config, options)); err != nil {
				log.Fatal(err)
			}
		}
		brokers.Go(func() error { return runBroker(ctx, config, clientAddresses[index]) })
	}
	if err := brokers.Wait(); err != nil && !errors.Is(err, roamkv.ErrTooFewNodes) {
		log.Fatal(err)
	}
}
