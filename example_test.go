package roamkv_test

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
)

// This example creates a cluster of one node, and keeps a session in it.
func Example() {
	ctx := context.Background()
	directory, err := os.MkdirTemp("", "roamkv")
	exitOnError(err)
	defer os.RemoveAll(directory)

	config := roamkv.Config{
		DataDir:        filepath.Join(directory, "data"),
		CredentialsDir: filepath.Join(directory, "credentials"),
		ListenAddress:  "127.0.0.1:0",
		Logger:         slog.New(slog.DiscardHandler),
	}
	exitOnError(roamkv.CreateCredentials(config.CredentialsDir))
	exitOnError(roamkv.CreateCluster(config, roamkv.ClusterOptions{Nodes: 1}))
	node, err := roamkv.Open(ctx, config)
	exitOnError(err)
	defer node.Close()

	session, err := node.Acquire(ctx, "device:42")
	exitOnError(err)
	messageCount, err := session.Increment(ctx, "messages", 1)
	exitOnError(err)
	fmt.Println("messages:", messageCount)
	exitOnError(session.Release(ctx))
	// Output: messages: 1
}

func ExampleNode_Acquire() {
	ctx, node, closeNode := openExampleNode()
	defer closeNode()

	previous, err := node.Acquire(ctx, "device:42", roamkv.WithGeneration(1))
	exitOnError(err)
	// The device reconnects, here or on any other node.
	current, err := node.Acquire(ctx, "device:42", roamkv.WithGeneration(2))
	exitOnError(err)

	<-previous.Lost()
	err = previous.SetField(ctx, "state", "stale")
	fmt.Println("previous handle is fenced:", errors.Is(err, roamkv.ErrFenced))
	fmt.Println("token rose:", current.Token() > previous.Token())
	// Output:
	// previous handle is fenced: true
	// token rose: true
}

func ExampleNode_Update() {
	ctx, node, closeNode := openExampleNode()
	defer closeNode()

	errNoCredit := errors.New("no credit left")
	spendCredit := func(account *roamkv.Draft) error {
		if account.Increment("credit", -1) < 0 {
			return errNoCredit
		}
		account.Increment("messages", 1)
		return nil
	}
	exitOnError(node.SetField(ctx, "account:7", "credit", "1"))
	fmt.Println(node.Update(ctx, "account:7", spendCredit))
	fmt.Println(node.Update(ctx, "account:7", spendCredit))

	account, err := node.Get(ctx, "account:7")
	exitOnError(err)
	for name, value := range account.Fields() {
		fmt.Println(name, value)
	}
	// Output:
	// <nil>
	// no credit left
	// credit 0
	// messages 1
}

func ExampleNode_Lock() {
	ctx, node, closeNode := openExampleNode()
	defer closeNode()

	lock, err := node.Lock(ctx, "device:42", "firmware", "updater-1", time.Minute)
	exitOnError(err)
	other, err := node.Lock(ctx, "device:42", "firmware", "updater-2", time.Minute)
	fmt.Printf("%v: %s\n", err, other.Holder)

	// This write fails if the lock has expired meanwhile.
	exitOnError(node.SetField(ctx, "device:42", "firmware", "2.1", roamkv.WithLock(lock)))
	fmt.Println(node.Unlock(ctx, "device:42", lock.Name, lock.Token))
	// Output:
	// lock has another holder: updater-1
	// true <nil>
}

func ExampleNode_Scan() {
	ctx, node, closeNode := openExampleNode()
	defer closeNode()

	exitOnError(node.Set(ctx, "greeting", "hello"))
	for entry, err := range node.Scan(ctx) {
		exitOnError(err)
		fmt.Println(entry.Key, entry.Record.Value())
	}
	// Output: greeting hello
}

func ExampleNode_Changes() {
	ctx, node, closeNode := openExampleNode()
	defer closeNode()

	cursor := "" // now; a program that restarts passes the last page's Cursor
	for page, err := range node.Changes(ctx, cursor, roamkv.ChangeFilter{Prefix: "device:"}) {
		exitOnError(err)
		if cursor == "" {
			exitOnError(node.Set(ctx, "device:42", "online"))
		}
		if cursor = page.Cursor; len(page.Changes) > 0 {
			fmt.Println(page.Changes[0].Key, page.Changes[0].Record.Value())
			break
		}
	}
	// Output: device:42 online
}

func ExampleWithRequestID() {
	ctx, node, closeNode := openExampleNode()
	defer closeNode()

	once := roamkv.WithRequestID(node.NewRequestID())
	for range 2 {
		fmt.Println(node.Increment(ctx, "device:42", "messages", 1, once))
	}
	// Output:
	// 1 <nil>
	// 1 <nil>
}

func ExampleParseRequestID() {
	ctx, node, closeNode := openExampleNode()
	defer closeNode()

	stored := node.NewRequestID().String()
	for _, text := range []string{stored, stored, "order-17"} {
		id, err := roamkv.ParseRequestID(text)
		if err != nil {
			fmt.Println(errors.Is(err, roamkv.ErrInvalidRequestID))
			continue
		}
		fmt.Println(node.Increment(ctx, "device:42", "orders", 1, roamkv.WithRequestID(id)))
	}
	// Output:
	// 1 <nil>
	// 1 <nil>
	// true
}

func ExampleRecord_ReadQueue() {
	ctx, node, closeNode := openExampleNode()
	defer closeNode()

	if _, err := node.Apply(ctx, "device:42", []roamkv.Change{roamkv.Enqueue("hello"), roamkv.Enqueue("again")}); err != nil {
		log.Panic(err)
	}
	record, err := node.Get(ctx, "device:42")
	if err != nil {
		log.Panic(err)
	}
	var sent roamkv.QueueCursor
	messages, _, err := record.ReadQueue(sent)
	if err != nil {
		log.Panic(err)
	}
	for cursor, message := range messages {
		fmt.Println(cursor.Sequence(), message)
		sent = cursor
	}
	fmt.Println(node.TrimQueueThrough(ctx, "device:42", sent))
	// Output:
	// 1 hello
	// 2 again
	// 2 <nil>
}

// openExampleNode returns the only node of a temporary cluster.
func openExampleNode() (ctx context.Context, node *roamkv.Node, closeNode func()) {
	directory, err := os.MkdirTemp("", "roamkv")
	exitOnError(err)
	config := roamkv.Config{
		DataDir:        filepath.Join(directory, "data"),
		CredentialsDir: filepath.Join(directory, "credentials"),
		ListenAddress:  "127.0.0.1:0",
		Logger:         slog.New(slog.DiscardHandler),
	}
	exitOnError(roamkv.CreateCredentials(config.CredentialsDir))
	exitOnError(roamkv.CreateCluster(config, roamkv.ClusterOptions{Nodes: 1, Partitions: 4}))
	ctx = context.Background()
	node, err = roamkv.Open(ctx, config)
	exitOnError(err)
	return ctx, node, func() { exitOnError(errors.Join(node.Close(), os.RemoveAll(directory))) }
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
