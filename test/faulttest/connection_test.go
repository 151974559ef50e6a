package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// connection makes one attempt of a call on one process. It is safe for concurrent use.
type connection interface {
	execute(call.Request) call.Reply
	io.Closer
}

func newConnection(socket net.Conn, isEmbedded bool, timeout time.Duration) connection {
	if isEmbedded {
		return rpcConnection{rpc.NewClient(socket), timeout}
	}
	defer socket.Close()
	return redisConnection{redis.NewClient(&redis.Options{
		Addr: socket.RemoteAddr().String(), MaxRetries: -1, DialerRetries: 1, PoolSize: 128, ReadTimeout: timeout,
		DisableIdentity: true, // A node omits the reason of TRYAGAIN for go-redis, unless it names another library.
		OnConnect: func(ctx context.Context, connection *redis.Conn) error {
			return connection.Do(ctx, "CLIENT", "SETINFO", "LIB-NAME", "faulttest").Err()
		},
	})}
}

// rpcConnection reaches the Go interface inside an embeddednode process.
type rpcConnection struct {
	*rpc.Client
	timeout time.Duration
}

func (c rpcConnection) execute(request call.Request) call.Reply {
	reply := new(call.Reply)
	select {
	case done := <-c.Go("Service.Execute", request, reply, nil).Done:
		if done.Error != nil {
			return call.Reply{Outcome: call.Unknown, Error: done.Error.Error()}
		}
		return *reply
	case <-time.After(c.timeout):
		return call.Reply{Outcome: call.Unknown, Error: "no reply"}
	}
}

type redisConnection struct{ *redis.Client }

func (c redisConnection) execute(request call.Request) call.Reply {
	return parseReply(request, c.Do(context.Background(), buildCommand(request)...))
}

func parseReply(request call.Request, command *redis.Cmd) call.Reply {
	reply, err := call.Reply{Outcome: call.Succeeded}, command.Err()
	if errors.Is(err, redis.Nil) {
		return reply
	}
	if err != nil {
		return call.Reply{Outcome: classifyRedisError(err), Error: err.Error()}
	}
	switch request.Action {
	case call.Get, call.Increment, call.Update:
		if fields, isArray := command.Val().([]any); isArray && len(fields) == 2 {
			value, _ := fields[0].(string)
			padding, _ := fields[1].(string)
			reply, err = call.ParseFields(value, padding)
		} else {
			reply.Value, err = command.Int64()
		}
	case call.CompareAndSwap, call.Delete, call.Expire, call.Unlock:
		reply.IsApplied, err = command.Bool()
	case call.Lock:
		reply.IsApplied = true
		reply.LockToken, err = command.Text()
	case call.Acquire:
		reply.Token, err = command.Uint64()
	}
	if err != nil {
		return call.Reply{Outcome: call.Invalid, Error: fmt.Sprintf("reply %.100q: %v", fmt.Sprint(command.Val()), err)}
	}
	return reply
}

func buildCommand(request call.Request) (command []any) {
	key, milliseconds := request.Key, request.TimeToLive.Milliseconds()
	if request.Token != 0 {
		command = append(command, "ROAM.FENCED", request.Token)
	}
	if request.RequestID != "" {
		command = append(command, "ROAM.ONCE", request.RequestID)
	}
	switch request.Action {
	case call.Get:
		if call.IsLargeKey(key) {
			return append(command, "HMGET", key, call.FieldName, call.PaddingFieldName)
		}
		return append(command, "HGET", key, call.FieldName)
	case call.Set:
		if request.PaddingID != 0 {
			return append(command, "HSET", key, call.FieldName, request.Value, call.PaddingFieldName, call.BuildPadding(request.PaddingID))
		}
		return append(command, "HSET", key, call.FieldName, request.Value)
	case call.Increment, call.Update:
		return append(command, "HINCRBY", key, call.FieldName, 1)
	case call.CompareAndSwap:
		return append(command, "ROAM.HCAS", key, call.FieldName, request.Expected, request.Value)
	case call.Delete:
		return append(command, "DEL", key)
	case call.Expire:
		return append(command, "PEXPIRE", key, milliseconds)
	case call.Lock:
		return append(command, "ROAM.LOCK", key, call.LockName, request.Value, milliseconds)
	case call.Unlock:
		return append(command, "ROAM.UNLOCK", key, call.LockName, request.LockToken)
	case call.Release:
		return []any{"ROAM.RELEASE", key, request.Token}
	}
	command = []any{"ROAM.ACQUIRE", key}
	if request.Generation != 0 {
		command = append(command, "GENERATION", request.Generation)
	}
	if request.IfToken != 0 {
		command = append(command, "IFTOKEN", request.IfToken)
	}
	return command
}

func classifyRedisError(err error) call.Outcome {
	if _, isReply := errors.AsType[redis.Error](err); !isReply {
		return call.Unknown
	}
	switch prefix, _, _ := strings.Cut(err.Error(), " "); prefix {
	case "TRYAGAIN":
		return call.Unavailable
	case "UNKNOWN":
		return call.Unknown
	case "FENCED":
		return call.Fenced
	}
	return call.Invalid
}
