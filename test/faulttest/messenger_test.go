package faulttest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// queuePageSize is the number of entries after which a read of a queue may end.
const queuePageSize = 100

// messenger makes one attempt of a call that concerns queues or events, through either
// interface. embeddednode/messaging.go describes the calls.
type messenger interface {
	connection
	enqueue(call.QueueEntry) call.MessagingReply
	readQueue(cursor call.QueueEntry) call.MessagingReply
	trimQueue(cursor call.QueueEntry) call.MessagingReply
	acquireWithWill(call.Will) call.MessagingReply
	abandonHandle(call.Will) call.MessagingReply
	// logEvents returns when the process exits, or earlier.
	logEvents(*os.File)
}

// getMessenger returns nil if the node is not connected. Each process has another.
func (n *node) getMessenger() messenger {
	if established := n.process.Load().connection.Load(); established != nil && n.isRunning() {
		return (*established).(messenger)
	}
	return nil
}

func (c rpcConnection) callProcedure(name string, argument any) call.MessagingReply {
	reply := new(call.MessagingReply)
	if err := c.Call("Service."+name, argument, reply); err != nil {
		reply.Outcome, reply.Error = call.Unknown, err.Error()
	}
	return *reply
}

func (c rpcConnection) enqueue(entry call.QueueEntry) call.MessagingReply {
	return c.callProcedure("Enqueue", entry)
}

func (c rpcConnection) readQueue(cursor call.QueueEntry) call.MessagingReply {
	return c.callProcedure("ReadQueue", cursor)
}

func (c rpcConnection) trimQueue(cursor call.QueueEntry) call.MessagingReply {
	return c.callProcedure("TrimQueue", cursor)
}

func (c rpcConnection) acquireWithWill(will call.Will) call.MessagingReply {
	return c.callProcedure("AcquireWithWill", will)
}

func (c rpcConnection) abandonHandle(will call.Will) call.MessagingReply {
	return c.callProcedure("Abandon", will)
}

func (c rpcConnection) logEvents(file *os.File) { c.callProcedure("LogEvents", file.Name()) }

func newRedisReply(err error) (reply call.MessagingReply) {
	if reply.Outcome = call.Succeeded; err != nil {
		reply.Outcome, reply.Error = classifyRedisError(err), err.Error()
	}
	return reply
}

func (c redisConnection) enqueue(entry call.QueueEntry) call.MessagingReply {
	ctx, transaction := context.Background(), c.TxPipeline()
	sequence := transaction.Do(ctx, "ROAM.ONCE", entry.Value, "ROAM.ENQUEUE", entry.Key, entry.Value)
	count := transaction.HIncrBy(ctx, entry.Key, call.CountFieldName, 1)
	_, err := transaction.Exec(ctx)
	reply := newRedisReply(err)
	entry.Sequence, _ = sequence.Val().(int64)
	reply.Entries, reply.Value = []call.QueueEntry{entry}, count.Val()
	return reply
}

// runQueueCommand adds the id of the queue to the sequence number of position. Unless that is 0, the queue must have an entry.
func (c redisConnection) runQueueCommand(name string, position call.QueueEntry, options ...any) *redis.Cmd {
	ctx := context.Background()
	if position.Sequence == 0 {
		return c.Do(ctx, append([]any{name, position.Key, 0}, options...)...)
	}
	firstPage := c.Do(ctx, "ROAM.READQUEUE", position.Key, 0, "COUNT", 1)
	pairs, err := firstPage.Slice()
	if err != nil {
		return firstPage
	} else if len(pairs) == 0 {
		firstPage.SetErr(errors.New("the queue has lost its entries"))
		return firstPage
	}
	_, queueID, _ := strings.Cut(fmt.Sprint(pairs[0].([]any)[0]), "@")
	return c.Do(ctx, append([]any{name, position.Key, fmt.Sprint(position.Sequence, "@", queueID)}, options...)...)
}

func (c redisConnection) readQueue(cursor call.QueueEntry) call.MessagingReply {
	pairs, err := c.runQueueCommand("ROAM.READQUEUE", cursor, "COUNT", queuePageSize).Slice()
	reply := newRedisReply(err)
	for _, pair := range pairs {
		fields := pair.([]any)
		sequenceText, _, _ := strings.Cut(fmt.Sprint(fields[0]), "@")
		sequence, _ := strconv.ParseInt(sequenceText, 10, 64) // queueChecker rejects the number 0
		reply.Entries = append(reply.Entries, call.QueueEntry{Key: cursor.Key, Sequence: sequence, Value: fields[1].(string)})
	}
	return reply
}

func (c redisConnection) trimQueue(cursor call.QueueEntry) call.MessagingReply {
	return newRedisReply(c.runQueueCommand("ROAM.TRIMQUEUE", cursor).Err())
}

func (c redisConnection) acquireWithWill(will call.Will) call.MessagingReply {
	token, err := c.Do(context.Background(), "ROAM.ACQUIRE", will.Key, "ONLOSS", will.Data, "GRACE", will.GracePeriod.Milliseconds()).Uint64()
	reply := newRedisReply(err)
	reply.Token = token
	return reply
}

func (c redisConnection) abandonHandle(will call.Will) call.MessagingReply {
	return newRedisReply(c.Do(context.Background(), "ROAM.RELEASE", will.Key, will.Token, "ABANDON").Err())
}

func (c redisConnection) logEvents(file *os.File) {
	ctx := context.Background()
	events, _ := c.Do(ctx, "ROAM.EVENTS", time.Second.Milliseconds()).Slice() // the events of a lost reply are repeated
	for _, event := range events {
		fields := event.([]any)
		token, _ := strconv.ParseUint(fields[1].(string), 10, 64) // willChecker rejects the token 0
		if json.NewEncoder(file).Encode(call.Will{Key: fields[0].(string), Token: token, Data: fields[3].(string)}) == nil {
			c.Do(ctx, "ROAM.ACK", fields[0], fields[1], fields[2])
		}
	}
}
