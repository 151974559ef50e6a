package node

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Queries carry what operators see of other nodes. They bypass the core, so they also
// reach a node that is no member or whose data path is stuck. No protocol rule
// depends on them. Their bodies are JSON, so that a release can add fields.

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

type queryTable struct {
	handlers     sync.Map // from Topic to func(string) any
	replies      sync.Map // from the ID of a pending query to *atomic.Pointer[string]
	runningCount atomic.Int32
}

// HandleQueries makes handler answer the queries of topic, each on its own goroutine.
func (n *Node) HandleQueries(topic Topic, handler func(argument string) any) {
	n.monitoring.queries.handlers.Store(topic, handler)
}

// Query is a question to several other nodes.
type Query struct {
	Topic     Topic
	Argument  string
	Addresses []string
	// UsesControlLane, if not nil, selects the nodes whose data lane may be stuck. The others
	// are asked on the data lane, whose connections are usually open and carry no leases.
	UsesControlLane func(address string) bool
	// IsAwaited, if not nil, is polled to tell whose replies are still worth waiting for.
	IsAwaited func(address string) bool
}

// SendQuery returns the replies by address, once all awaited ones have arrived or ctx ends.
func SendQuery[T any](ctx context.Context, n *Node, query Query) map[string]*T {
	return decodeReplies[T](n.collectReplies(ctx, query))
}

// decodeReplies leaves out the bodies that are null or invalid.
func decodeReplies[T any](bodies map[string]string) map[string]*T {
	replies := map[string]*T{}
	for address, body := range bodies {
		var reply *T
		if json.Unmarshal([]byte(body), &reply) == nil && reply != nil {
			replies[address] = reply
		}
	}
	return replies
}

// collectReplies is SendQuery without the decoding.
func (n *Node) collectReplies(ctx context.Context, query Query) map[string]string {
	bodies := make([]atomic.Pointer[string], len(query.Addresses))
	firstID := rand.Uint64()
	for index, address := range query.Addresses {
		n.monitoring.queries.replies.Store(firstID+uint64(index), &bodies[index])
		n.sendQueryMessage(address, &queryMessage{
			ID: firstID + uint64(index), Topic: query.Topic, Body: query.Argument, UsesControlLane: query.UsesControlLane != nil && query.UsesControlLane(address),
		})
	}
	_ = n.waitUntil(ctx, func() bool { // the caller sees which replies are missing
		for index, address := range query.Addresses {
			if bodies[index].Load() == nil && (query.IsAwaited == nil || query.IsAwaited(address)) {
				return false
			}
		}
		return true
	})
	replies := map[string]string{}
	for index, address := range query.Addresses {
		n.monitoring.queries.replies.Delete(firstID + uint64(index))
		if body := bodies[index].Load(); body != nil {
			replies[address] = *body
		}
	}
	return replies
}

func (n *Node) sendQueryMessage(address string, message *queryMessage) {
	lane := wire.DataLane
	if message.UsesControlLane {
		lane = wire.ControlLane
	}
	n.transport.Send(address, lane, wire.AppendFrame(nil, wire.Header{}, message))
	n.transport.FlushLane(lane)
}

func isQueryFrame(frame []byte) bool { return len(frame) > 0 && wire.Kind(frame[0]) == queryKind }

// receiveQueryFrame never blocks, because its caller may also carry leases.
func (n *Node) receiveQueryFrame(fromAddress string, frame []byte) error {
	var message queryMessage
	header, body, err := wire.SplitFrame(frame)
	if err == nil {
		err = header.Decode(body, &message)
	}
	switch table := &n.monitoring.queries; {
	case err != nil:
	case message.IsReply:
		if slot, isPending := table.replies.Load(message.ID); isPending {
			slot.(*atomic.Pointer[string]).Store(&message.Body)
		}
	case table.runningCount.Add(1) > maxRunningQueries:
		table.runningCount.Add(-1)
	default:
		n.loops.Go(func() {
			defer table.runningCount.Add(-1)
			n.answerQuery(fromAddress, message)
		})
	}
	return err
}

// answerQuery answers an unknown topic with null.
func (n *Node) answerQuery(fromAddress string, query queryMessage) {
	var result any
	if handler, found := n.monitoring.queries.handlers.Load(query.Topic); found {
		result = handler.(func(string) any)(query.Body)
	}
	body, err := json.Marshal(result)
	if err != nil {
		n.logger.Error("cannot encode the reply to a query", "topic", query.Topic, "error", err)
		return
	}
	query.IsReply, query.Body = true, string(body)
	n.sendQueryMessage(fromAddress, &query)
}

// GetDialError returns why the last attempt to open the control lane to address failed, or nil.
func (n *Node) GetDialError(address string) error { return n.transport.GetDialError(address) }
