// Command embeddednode is a server that embeds the Go library, for the fault
// suite. It takes the flags of 'roamkv serve', but serves net/rpc on the client
// address.
package main

import (
	"context"
	"errors"
	"log"
	"net"
	"net/rpc"
	"os"
	"os/signal"
	"syscall"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/command/daemon"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/test/faulttest/internal/promises"
)

func main() {
	if err := runNode(); err != nil {
		log.Fatal(err)
	}
}

func runNode() error {
	var settings daemon.Settings
	if err := errors.Join(settings.DefineFlags().Parse(os.Args[1:]), settings.Resolve()); err != nil {
		return err
	}
	terminated, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	settings.Node.Logger = settings.NewLogger(os.Stderr)
	node, err := roamkv.Start(settings.Node)
	if err != nil {
		return err
	}
	defer node.Close()
	adminServer, err := admin.Listen(admin.Config{Address: settings.Server.HTTPAddress, Logger: settings.Node.Logger}, node)
	if err != nil {
		return err
	}
	defer adminServer.Close()

	service := &Service{node: node, handles: map[handleID]*roamkv.Handle{}}
	if err := errors.Join(rpc.Register(service), promises.RegisterLibrary(node)); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", settings.Server.ClientAddress)
	if err != nil {
		return err
	}
	go rpc.Accept(listener)

	<-terminated.Done()
	ctx, cancel := context.WithTimeout(context.Background(), settings.DrainTimeout)
	defer cancel()
	if err := node.Drain(ctx); err != nil {
		// No acknowledged write depends on a drain.
		log.Print("stopping before the drain has finished: ", err)
	}
	return nil
}
