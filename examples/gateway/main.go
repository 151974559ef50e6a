// Gateway is a small connection server that keeps each device's session in an
// embedded roamkv node. Run several: a device can reconnect to any of them,
// even after a crash, and finds its session as it left it.
//
// Start the first one with -create, which also creates the credentials:
//
//	go run ./examples/gateway -name a -create a,b,c -node 127.0.0.1:7401 -listen 127.0.0.1:9001
//
// Once it runs, start two more, each in a terminal of its own:
//
//	go run ./examples/gateway -name b -node 127.0.0.1:7402 -listen 127.0.0.1:9002
//	go run ./examples/gateway -name c -node 127.0.0.1:7403 -listen 127.0.0.1:9003
//
// Then act as a device, with nc 127.0.0.1 9001. See gateway.go for the protocol.
package main

import (
	"context"
	"errors"
	"flag"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/roamkv/roamkv"
)

func main() {
	roamkv.EnableExitWatcher()
	var (
		name          = flag.String("name", "a", "unique name of this gateway")
		directory     = flag.String("dir", "gateway-data", "directory for the credentials and each gateway's data")
		deviceAddress = flag.String("listen", "127.0.0.1:9001", "address for devices")
		nodeAddress   = flag.String("node", "127.0.0.1:7401", "address for other gateways")
		seeds         = flag.String("join", "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403", "node addresses of some gateways")
		firstNames    = flag.String("create", "", "create the cluster with these three gateway `names`; use once, on one of them")
	)
	flag.Parse()
	config := roamkv.Config{
		Name:           *name,
		Zone:           *name,
		DataDir:        filepath.Join(*directory, *name),
		CredentialsDir: filepath.Join(*directory, "credentials"),
		ListenAddress:  *nodeAddress,
		Join:           strings.Split(*seeds, ","),
	}
	if err := runGateway(config, *deviceAddress, *firstNames); err != nil {
		slog.Error("gateway failed", "error", err)
		os.Exit(1)
	}
}

func runGateway(config roamkv.Config, deviceAddress, firstNames string) (err error) {
	if firstNames != "" {
		if err := roamkv.CreateCredentials(config.CredentialsDir); err != nil {
			return err
		}
		if err := roamkv.CreateCluster(config, roamkv.ClusterOptions{Coordinators: strings.Split(firstNames, ",")}); err != nil {
			return err
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	node, err := roamkv.Open(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()

	listener, err := net.Listen("tcp", deviceAddress)
	if err != nil {
		return err
	}
	slog.Info("accepting devices", "address", listener.Addr())
	context.AfterFunc(ctx, func() { listener.Close() })
	if err := serveDevices(listener, node); err != nil {
		return err
	}
	// Draining ends the handles one by one, and so sends the devices elsewhere.
	// A second signal ends the process at once.
	stop()
	if err := node.Drain(context.Background()); !errors.Is(err, roamkv.ErrTooFewNodes) {
		return err
	}
	return nil // the whole cluster is stopping
}
