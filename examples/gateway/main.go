// Gateway is a small connection server that keeps each device's session in an
// embedded roamkv node. Run several: a device can reconnect to any of them,
// even after a crash, and finds its session as it left it.
//
// Start the first one with -create, which also creates the credentials:
//
//	go run ./examples/gateway -name a -create a,b,c -node 127.0.0.1:7401 -listen 127.0.0.1:9001 -http 127.0.0.1:8001
//
// Once it runs, start two more, each in a terminal of its own:
//
//	go run ./examples/gateway -name b -node 127.0.0.1:7402 -listen 127.0.0.1:9002 -http 127.0.0.1:8002
//	go run ./examples/gateway -name c -node 127.0.0.1:7403 -listen 127.0.0.1:9003 -http 127.0.0.1:8003
//
// Then act as a device, with nc 127.0.0.1 9001. See gateway.go for the protocol.
// The -http address has the status page, the metrics and the probe for a load balancer.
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
	"github.com/roamkv/roamkv/server"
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
	var httpConfig server.Config
	flag.StringVar(&httpConfig.HTTPAddress, "http", "127.0.0.1:0", "address for the probes, the metrics and the status")
	flag.StringVar(&httpConfig.PasswordFile, "password-file", "", "file with the password of -http (default: generated in the data directory)")
	flag.StringVar(&httpConfig.CertificateFile, "tls-cert-file", "", "certificate of -http, which any address but loopback requires")
	flag.StringVar(&httpConfig.KeyFile, "tls-key-file", "", "key of that certificate")
	flag.Parse()
	config := roamkv.Config{
		Name:           *name,
		Zone:           *name,
		DataDir:        filepath.Join(*directory, *name),
		CredentialsDir: filepath.Join(*directory, "credentials"),
		ListenAddress:  *nodeAddress,
		Join:           strings.Split(*seeds, ","),
	}
	if err := runGateway(config, httpConfig, *deviceAddress, *firstNames); err != nil {
		slog.Error("gateway failed", "error", err)
		os.Exit(1)
	}
}

func runGateway(config roamkv.Config, httpConfig server.Config, deviceAddress, firstNames string) (err error) {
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
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	node, err := roamkv.Start(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	return serveUntilDrained(ctx, node, httpConfig, deviceAddress)
}

// serveUntilDrained serves devices until ctx ends, and then sends them to the other gateways.
func serveUntilDrained(ctx context.Context, node *roamkv.Node, httpConfig server.Config, deviceAddress string) error {
	listener, err := net.Listen("tcp", deviceAddress)
	if err != nil {
		return err
	}
	// The listener stays open during the drain, since a load balancer takes time to notice it.
	defer listener.Close()
	httpServer, err := server.Listen(node, httpConfig)
	if err != nil {
		return err
	}
	defer httpServer.Close()
	slog.Info("serving probes, metrics and the status", "address", httpServer.HTTPAddress())
	if err := node.WaitUntilReady(ctx); err != nil {
		return err
	}

	slog.Info("accepting devices", "address", listener.Addr())
	failed := make(chan error, 1)
	go func() { failed <- serveDevices(listener, node) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	// Draining ends the handles one by one, and so sends the devices elsewhere.
	if err = node.Drain(context.Background()); errors.Is(err, roamkv.ErrTooFewNodes) {
		slog.Warn("stopping before the drain has finished, as when the whole cluster stops", "reason", err)
		return nil
	}
	return err
}
