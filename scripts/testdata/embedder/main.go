// Embedder is an application in a module of its own, which scripts/check-install
// runs. It starts three nodes and moves a session from one to another.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/server"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	nodes := startNodes(os.Args[1])
	for _, node := range nodes {
		defer node.Close()
		exitOnError(node.WaitUntilReady(ctx))
	}
	listeners, err := server.Listen(nodes[0], server.Config{HTTPAddress: "127.0.0.1:0"})
	exitOnError(err)
	defer listeners.Close()

	previous, err := nodes[0].Acquire(ctx, "device:42")
	exitOnError(err)
	_, err = previous.Increment(ctx, "messages", 1)
	exitOnError(err)
	current, err := nodes[1].Acquire(ctx, "device:42")
	exitOnError(err)
	if _, err := previous.Increment(ctx, "messages", 1); !errors.Is(err, roamkv.ErrFenced) {
		log.Fatalf("the previous handle returned %v, expected ErrFenced", err)
	}
	if count, err := current.Increment(ctx, "messages", 1); count != 2 {
		log.Fatalf("the counter is %d (error %v), expected 2", count, err)
	}
	fmt.Println("The session moved, and its previous handle is fenced.")
}

func startNodes(directory string) (nodes []*roamkv.Node) {
	credentialsDir := filepath.Join(directory, "credentials")
	exitOnError(roamkv.CreateCredentials(credentialsDir))
	names := []string{"a", "b", "c"}
	for index, name := range names {
		config := roamkv.Config{
			Name: name, Zone: name, DataDir: filepath.Join(directory, name), CredentialsDir: credentialsDir,
			ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		}
		if index == 0 {
			exitOnError(roamkv.CreateCluster(config, roamkv.ClusterOptions{Coordinators: names, Partitions: 64}))
		} else {
			config.Join = []string{nodes[0].Status().Address}
		}
		node, err := roamkv.Start(config)
		exitOnError(err)
		nodes = append(nodes, node)
	}
	return nodes
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
