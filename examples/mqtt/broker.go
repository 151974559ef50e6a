package main

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"strings"
	"time"

	mqtt "github.com/mochi-mqtt/server/v2"
	"github.com/mochi-mqtt/server/v2/hooks/auth"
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
	// connectTimeout limits the wait for a CONNECT.
	connectTimeout = 10 * time.Second
	// maxPacketBytes refuses a message that no record could hold.
	maxPacketBytes = 512 << 10
)

func newBroker() (*mqtt.Server, error) {
	broker := mqtt.New(&mqtt.Options{Logger: slog.Default()})
	broker.Options.Capabilities.MaximumQos, broker.Options.Capabilities.MaximumPacketSize = 1, maxPacketBytes
	return broker, errors.Join(broker.AddHook(new(auth.AllowHook), nil), broker.AddHook(new(sessionHook), nil))
}

// runBroker serves MQTT clients until ctx ends, and then sends them to the other brokers.
func runBroker(ctx context.Context, node *roamkv.Node, address string, httpConfig server.Config) error {
	broker, err := newBroker()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	// The listener stays open during the drain, since a load balancer takes time to notice it.
	defer listener.Close()
	outages := &outageDetector{node: node, balancers: map[string]*heartbeat{}}
	httpConfig.OnProbe = outages.recordProbe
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
	go outages.watchBroker(detectorCtx)
	epochs := &epochTracker{node: node}
	epochs.startTracking(ctx)
	go runSweeper(ctx, node)
	go acceptConnections(listener.(*net.TCPListener), startedAt, node.WaitForCapacity, func(socket *net.TCPConn, queueEmptyAt time.Time) {
		serveConnection(broker, newSession(node, epochs, socket, queueEmptyAt), outages)
	})
	slog.Info("accepting MQTT clients", "address", address)
	_ = node.HandleEvents(ctx, func(ctx context.Context, will roamkv.Event) error { return publishWill(ctx, node, will.Data) })
	return node.Drain(context.Background())
}

func serveConnection(broker *mqtt.Server, s *session, outages *outageDetector) {
	_ = s.SetDeadline(time.Now().Add(connectTimeout)) // If this fails, so does the first read.
	if err := broker.EstablishConnection("tcp", s); err != nil {
		slog.Debug("a connection has ended", "client", s.clientID, "error", err)
	}
	s.endHandle(outages)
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

// publishWill ignores maxPageCount, because no client can repeat a will.
func publishWill(ctx context.Context, node *roamkv.Node, will string) error {
	return publishMessage(ctx, node, will, math.MaxInt)
}

// publishMessage returns nil once message is durable in the backlog of every subscriber.
// A subscriber that causes errBacklogFull does not keep the others from getting it.
func publishMessage(ctx context.Context, node *roamkv.Node, message string, pageLimit int) error {
	topic, _ := decodeMessage(message)
	key := topicPrefix + topic
	enqueueIfSubscribed := func(sessionKey string) (isSubscribed bool, err error) {
		err = backlogWriter{node, sessionKey, key, message, pageLimit}.enqueueMessage(ctx)
		if errors.Is(err, roamkv.ErrMismatch) || errors.Is(err, roamkv.ErrWrongType) {
			return false, nil
		}
		return true, err
	}
	if clientID, isPrivate := parsePrivateTopic(topic); isPrivate {
		_, err := enqueueIfSubscribed(sessionPrefix + clientID)
		return err
	}
	subscribers, err := getRecord(ctx, node, key)
	var writes errgroup.Group
	writes.SetLimit(maxInFlight)
	for sessionKey, subscriptionID := range subscribers.Fields() {
		writes.Go(func() error {
			isSubscribed, err := enqueueIfSubscribed(sessionKey)
			if !isSubscribed { // If this removal fails, the next message repeats it.
				_ = removeSubscriber(ctx, node, key, sessionKey, subscriptionID)
			}
			return err
		})
	}
	return errors.Join(err, writes.Wait())
}

func getRecord(ctx context.Context, node *roamkv.Node, key string) (roamkv.Record, error) {
	return retryCall(ctx, func() (roamkv.Record, error) { return node.Get(ctx, key) })
}

// retryCall waits out a recovery. It needs no request id, because QoS 1 allows duplicates.
func retryCall[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for delay := 10 * time.Millisecond; ; delay *= 2 {
		result, err := call()
		if delay > gracePeriod || !errors.Is(err, roamkv.ErrUnavailable) && !errors.Is(err, roamkv.ErrOutcomeUnknown) {
			return result, err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return result, err
		}
	}
}
