// Package query lets a node ask others what they know, mostly for operators.
//
// Queries bypass the core, so they also reach a node that is no member or whose data
// path is stuck. Safety depends on none of them. Their bodies are JSON, so that a
// release can add fields.
package query

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	queryKind = wire.FirstReplicationKind - 1
	// maxRunningQueries limits the handlers that run at once. Further queries are dropped.
	maxRunningQueries = 1024
)

// Topic selects the handler of a query.
type Topic string

type queryMessage struct {
	ID                       uint64
	Topic                    Topic
	IsReply, UsesControlLane bool
	Body                     string
}

// Kind implements wire.Message.
func (*queryMessage) Kind() wire.Kind { return queryKind }

// Code implements wire.Codable.
func (m *queryMessage) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.String(c, &m.Topic)
	wire.Bool(c, &m.IsReply)
	wire.Bool(c, &m.UsesControlLane)
	wire.String(c, &m.Body)
}

// Transport sends frames to other nodes.
type Transport interface {
	Send(address string, lane wire.Lane, frame []byte)
	FlushLane(lane wire.Lane)
}

// Exchange sends and answers one node's queries. It is safe for concurrent use.
type Exchange struct {
	Transport Transport
	Logger    *slog.Logger
	// WaitUntil polls isMet until ctx ends or the node closes.
	WaitUntil func(ctx context.Context, isMet func() bool) error
	// Goroutines runs the handlers.
	Goroutines *sync.WaitGroup

	handlers     sync.Map // from Topic to func(string) any
	observers    sync.Map // from Topic to func(address, body string)
	replies      sync.Map // from the ID of a pending query to *atomic.Pointer[string]
	runningCount atomic.Int32
}

// HandleTopic makes handler answer the queries of topic, each on its own goroutine.
func (e *Exchange) HandleTopic(topic Topic, handler func(argument string) any) {
	e.handlers.Store(topic, handler)
}

// ObserveReplies passes each reply of topic to observer, however late it is. observer must not block.
func (e *Exchange) ObserveReplies(topic Topic, observer func(address, body string)) {
	e.observers.Store(topic, observer)
}

// Request is a question to several other nodes.
type Request struct {
	Topic     Topic
	Argument  string
	Addresses []string
	// UsesControlLane, if not nil, selects the nodes whose data lane may be stuck. The others
	// are asked on the data lane, whose connections are usually open and carry no leases.
	UsesControlLane func(address string) bool
	// IsAwaited, if not nil, is polled to tell whose replies are still worth waiting for.
	IsAwaited func(address string) bool
}

// Send returns the replies by address, once all awaited ones have arrived or ctx ends.
func Send[T any](ctx context.Context, e *Exchange, query Request) map[string]*T {
	return DecodeReplies[T](e.CollectReplies(ctx, query))
}

// DecodeReplies leaves out the bodies that are null or invalid.
func DecodeReplies[T any](bodies map[string]string) map[string]*T {
	replies := map[string]*T{}
	for address, body := range bodies {
		var reply *T
		if json.Unmarshal([]byte(body), &reply) == nil && reply != nil {
			replies[address] = reply
		}
	}
	return replies
}

// CollectReplies is Send without the decoding.
func (e *Exchange) CollectReplies(ctx context.Context, query Request) map[string]string {
	bodies := make([]atomic.Pointer[string], len(query.Addresses))
	firstID := rand.Uint64()
	for index, address := range query.Addresses {
		e.replies.Store(firstID+uint64(index), &bodies[index])
		e.sendQueryMessage(address, &queryMessage{
			ID: firstID + uint64(index), Topic: query.Topic, Body: query.Argument, UsesControlLane: query.UsesControlLane != nil && query.UsesControlLane(address),
		})
	}
	_ = e.WaitUntil(ctx, func() bool { // the caller sees which replies are missing
		for index, address := range query.Addresses {
			if bodies[index].Load() == nil && (query.IsAwaited == nil || query.IsAwaited(address)) {
				return false
			}
		}
		return true
	})
	replies := map[string]string{}
	for index, address := range query.Addresses {
		e.replies.Delete(firstID + uint64(index))
		if body := bodies[index].Load(); body != nil {
			replies[address] = *body
		}
	}
	return replies
}

func (e *Exchange) sendQueryMessage(address string, message *queryMessage) {
	lane := wire.DataLane
	if message.UsesControlLane {
		lane = wire.ControlLane
	}
	e.Transport.Send(address, lane, wire.AppendFrame(nil, wire.Header{}, message))
	e.Transport.FlushLane(lane)
}

// IsFrame reports whether frame is a query or its reply.
func IsFrame(frame []byte) bool { return len(frame) > 0 && wire.Kind(frame[0]) == queryKind }

// ReceiveFrame never blocks, because its caller may also carry leases.
func (e *Exchange) ReceiveFrame(fromAddress string, frame []byte) error {
	var message queryMessage
	header, body, err := wire.SplitFrame(frame)
	if err == nil {
		err = header.Decode(body, &message)
	}
	switch {
	case err != nil:
	case message.IsReply:
		if observer, found := e.observers.Load(message.Topic); found {
			observer.(func(address, body string))(fromAddress, message.Body)
		}
		if slot, isPending := e.replies.Load(message.ID); isPending {
			slot.(*atomic.Pointer[string]).Store(&message.Body)
		}
	case e.runningCount.Add(1) > maxRunningQueries:
		e.runningCount.Add(-1)
	default:
		e.Goroutines.Go(func() {
			defer e.runningCount.Add(-1)
			e.answerQuery(fromAddress, message)
		})
	}
	return err
}

// answerQuery answers an unknown topic with null.
func (e *Exchange) answerQuery(fromAddress string, query queryMessage) {
	var result any
	if handler, found := e.handlers.Load(query.Topic); found {
		result = handler.(func(string) any)(query.Body)
	}
	body, err := json.Marshal(result)
	if err != nil {
		e.Logger.Error("cannot encode the reply to a query", "topic", query.Topic, "error", err)
		return
	}
	query.IsReply, query.Body = true, string(body)
	e.sendQueryMessage(fromAddress, &query)
}
