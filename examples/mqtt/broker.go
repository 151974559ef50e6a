package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"time"

	mqtt "github.com/mochi-mqtt/server/v2"
	"github.com/mochi-mqtt/server/v2/hooks/auth"
	"github.com/mochi-mqtt/server/v2/listeners"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/server"
)

const (
	// A session record has a topicPrefix field for each subscription, and a queue
	// of messages. A topic record has a field for the key of each subscribed session.
	sessionPrefix, topicPrefix = "session:", "topic:"
	// Only the client ID may subscribe to devices/ID and its subtopics, so they need no record.
	privatePrefix = "devices/"
	// gracePeriod is how long a device has to reconnect after its broker ends, before its will is due.
	gracePeriod = 10 * time.Second
	// A session that has maxQueuedMessages, or a full record, gets no further messages.
	maxQueuedMessages = 1000
	// maxPacketBytes refuses a message that no record could hold.
	maxPacketBytes = 512 << 10
)

// runBroker serves MQTT clients until ctx ends, and then sends them to the other brokers.
func runBroker(ctx context.Context, node *roamkv.Node, address string, httpConfig server.Config) error {
	broker := mqtt.New(&mqtt.Options{Logger: slog.Default()})
	broker.Options.Capabilities.MaximumQos, broker.Options.Capabilities.MaximumPacketSize = 1, maxPacketBytes
	if err := errors.Join(broker.AddHook(new(auth.AllowHook), nil), broker.AddHook(new(sessionHook), nil)); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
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

	detectorCtx, stopDetector := context.WithCancel(context.Background())
	defer stopDetector()
	outages := startOutageDetector(detectorCtx, node)
	clients := listeners.NewNet(address, pacedListener{listener, node})
	if err := clients.Init(broker.Log); err != nil {
		return err
	}
	go clients.Serve(func(listenerID string, connection net.Conn) error {
		s := &session{Conn: connection, node: node}
		defer s.endHandle(outages)
		return broker.EstablishConnection(listenerID, s)
	})
	slog.Info("accepting MQTT clients", "address", address)
	_ = node.HandleEvents(ctx, func(ctx context.Context, will roamkv.Event) error { return publishMessage(ctx, node, will.Data) })
	return node.Drain(context.Background())
}

// pacedListener leaves a reconnect storm in the listen queue until node can serve it.
type pacedListener struct {
	net.Listener
	node *roamkv.Node
}

func (l pacedListener) Accept() (net.Conn, error) {
	if err := l.node.WaitForCapacity(context.Background()); err != nil {
		return nil, err
	}
	return l.Listener.Accept()
}

// encodeMessage relies on MQTT, which forbids NUL in a topic.
func encodeMessage(topic string, payload []byte) string { return topic + "\x00" + string(payload) }

func decodeMessage(message string) (topic string, payload []byte) {
	topic, text, _ := strings.Cut(message, "\x00")
	return topic, []byte(text)
}

func parsePrivateTopic(topic string) (clientID string, isPrivate bool) {
	rest, isPrivate := strings.CutPrefix(topic, privatePrefix)
	clientID, _, _ = strings.Cut(rest, "/")
	return clientID, isPrivate
}

// publishMessage returns once message is durable in the queue of every subscriber that can hold it.
func publishMessage(ctx context.Context, node *roamkv.Node, message string) error {
	topic, _ := decodeMessage(message)
	key := topicPrefix + topic
	if clientID, isPrivate := parsePrivateTopic(topic); isPrivate {
		if err := enqueueMessage(ctx, node, sessionPrefix+clientID, key, message); !errors.Is(err, roamkv.ErrMismatch) {
			return err
		}
		return nil
	}
	subscribers, err := retryCall(func() (roamkv.Record, error) { return node.Get(ctx, key) })
	var writes errgroup.Group
	writes.SetLimit(maxInFlight)
	for sessionKey, subscriptionID := range subscribers.Fields() {
		writes.Go(func() error {
			err := enqueueMessage(ctx, node, sessionKey, key, message)
			if errors.Is(err, roamkv.ErrMismatch) { // If this removal fails, the next message repeats it.
				_, _ = node.Apply(ctx, key, []roamkv.Change{roamkv.CompareAndSwapField(sessionKey, subscriptionID, ""), roamkv.DeleteField(sessionKey)})
				return nil
			}
			return err
		})
	}
	return errors.Join(err, writes.Wait())
}

// enqueueMessage fails with ErrMismatch if the session has unsubscribed or expired. It drops
// a message that the session cannot hold, since an error would repeat it for all subscribers.
func enqueueMessage(ctx context.Context, node *roamkv.Node, sessionKey, topicKey, message string) error {
	applyIfSubscribed := func(change roamkv.Change) error {
		changes := []roamkv.Change{roamkv.CompareAndSwapField(topicKey, "", ""), change}
		_, err := retryCall(func() ([]roamkv.Result, error) { return node.Apply(ctx, sessionKey, changes) })
		return err
	}
	err := applyIfSubscribed(roamkv.EnqueueWithLimit(message, roamkv.QueueLimit{MaxEntries: maxQueuedMessages}))
	if errors.Is(err, errors.ErrUnsupported) { // The cluster is being upgraded from a release without limits.
		err = applyIfSubscribed(roamkv.Enqueue(message))
	}
	if errors.Is(err, roamkv.ErrQueueFull) || errors.Is(err, roamkv.ErrTooLarge) || errors.Is(err, roamkv.ErrWrongType) {
		slog.Warn("dropping a message", "key", sessionKey, "error", err)
		return nil
	}
	return err
}

// retryCall waits out a recovery. It needs no request id, because QoS 1 allows duplicates.
func retryCall[T any](call func() (T, error)) (T, error) {
	for delay := 10 * time.Millisecond; ; delay *= 2 {
		result, err := call()
		if delay > gracePeriod || !errors.Is(err, roamkv.ErrUnavailable) && !errors.Is(err, roamkv.ErrOutcomeUnknown) {
			return result, err
		}
		time.Sleep(delay)
	}
}
