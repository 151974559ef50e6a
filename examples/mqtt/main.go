// Mqtt runs a cluster of mochi-mqtt brokers that share only roamkv. See README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/server"
)

func main() {
	roamkv.EnableExitWatcher()
	runBrokers(roamkv.Start)
}

// runBrokers runs the brokers that the flags select, until a signal stops them.
func runBrokers(startNode func(roamkv.Config) (*roamkv.Node, error)) {
	directory := flag.String("dir", "mqtt-data", "directory for the credentials and each broker's data")
	clientList := flag.String("listen", "127.0.0.1:1883,127.0.0.1:1884,127.0.0.1:1885", "MQTT address of each broker")
	nodeList := flag.String("nodes", "127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413", "roamkv address of each broker")
	httpList := flag.String("http", "", "address of each broker's probes, metrics and status (default: free local ports)")
	var httpConfig server.Config
	flag.StringVar(&httpConfig.PasswordFile, "password-file", "", "file with the password of -http (default: generated in the data directory)")
	flag.StringVar(&httpConfig.CertificateFile, "tls-cert-file", "", "certificate of -http, which any address but loopback requires")
	flag.StringVar(&httpConfig.KeyFile, "tls-key-file", "", "key of that certificate")
	zoneCount := flag.Int("zones", 0, "number of zones to which the brokers are assigned in turn (default: one for each)")
	onlyIndex := flag.Int("only", -1, "run only the broker with this `index`; start 0 first")
	flag.Parse()
	clientAddresses, nodeAddresses := strings.Split(*clientList, ","), strings.Split(*nodeList, ",")
	httpAddresses := slices.Repeat([]string{"127.0.0.1:0"}, len(nodeAddresses))
	if *httpList != "" {
		httpAddresses = strings.Split(*httpList, ",")
	}
	if count := len(nodeAddresses); len(clientAddresses) != count || len(httpAddresses) != count || count < max(3, *onlyIndex+1) {
		log.Fatal("-listen, -nodes and -http must have the same number of addresses: at least 3, and more than -only")
	}
	if *zoneCount = cmp.Or(*zoneCount, len(nodeAddresses)); *zoneCount < 3 {
		log.Fatalf("-zones is %d, but must be at least 3", *zoneCount)
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	brokers, ctx := errgroup.WithContext(ctx)
	for index, address := range nodeAddresses {
		// A zone has the name of its first broker.
		name, zone := fmt.Sprint("broker-", index), fmt.Sprint("broker-", index%*zoneCount)
		config := roamkv.Config{
			Name: name, Zone: zone, ListenAddress: address, Join: nodeAddresses, GracePeriod: gracePeriod,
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
		brokers.Go(func() error {
			node, err := startNode(config)
			if err != nil {
				return err
			}
			defer node.Close()
			ownHTTPConfig := httpConfig
			ownHTTPConfig.HTTPAddress = httpAddresses[index]
			return runBroker(ctx, node, clientAddresses[index], ownHTTPConfig)
		})
	}
	if err := brokers.Wait(); errors.Is(err, roamkv.ErrTooFewNodes) {
		log.Print("stopping before the drain has finished, as when the whole cluster stops: ", err)
	} else if err != nil {
		log.Fatal(err)
	}
}
