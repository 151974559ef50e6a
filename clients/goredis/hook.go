// Package goredis makes the resends of go-redis safe on roamkv.
//
// go-redis resends a command or a pipeline whose reply is lost or late, so an INCR can be applied twice.
// [RequestIDHook] puts ROAM.ONCE and a request id before each write, and every resend has the same id:
//
//	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:7401"})
//	client.AddHook(goredis.RequestIDHook{})
package goredis

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// writeCommands has the commands of roamkv that change a record and accept a request id.
var writeCommands = map[string]bool{
	"append": true, "decr": true, "decrby": true, "del": true, "delifeq": true, "expire": true, "expireat": true,
	"getdel": true, "getex": true, "getset": true, "hdel": true, "hincrby": true, "hincrbyfloat": true, "hmset": true,
	"hset": true, "hsetnx": true, "incr": true, "incrby": true, "incrbyfloat": true, "mset": true, "msetnx": true,
	"persist": true, "pexpire": true, "pexpireat": true, "psetex": true, "set": true, "setex": true, "setnx": true,
	"setrange": true, "unlink": true,
	"roam.cas": true, "roam.enqueue": true, "roam.hcas": true, "roam.lock": true, "roam.setidle": true,
	"roam.trimqueue": true, "roam.unlock": true,
}

// RequestIDHook gives a request id to each write and each transaction that has none. The zero value is ready to use.
//
// The id covers the resends of go-redis, but not a repeat of the call by the program.
// It has the time of the host's clock, which may be at most 10 s ahead of the cluster's, and should be
// less than 10 s behind it. Send MULTI and EXEC in one pipeline, as TxPipeline does.
type RequestIDHook struct{}

// DialHook implements [redis.Hook].
func (RequestIDHook) DialHook(next redis.DialHook) redis.DialHook { return next }

// ProcessHook implements [redis.Hook].
func (RequestIDHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		commands := []redis.Cmder{command}
		addRequestID(commands)
		return next(ctx, commands[0])
	}
}

// ProcessPipelineHook implements [redis.Hook].
func (RequestIDHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, commands []redis.Cmder) error {
		commands = slices.Clone(commands) // The caller gets the original slice, and asserts the types of its elements.
		for rest := commands; len(rest) > 0; {
			length := measureCommit(rest)
			addRequestID(rest[:length])
			rest = rest[length:]
		}
		return next(ctx, commands)
	}
}

// measureCommit returns the length of the transaction with which commands starts, or else 1.
func measureCommit(commands []redis.Cmder) int {
	if name, _ := parseName(commands[0]); name != "multi" {
		return 1
	}
	for index, command := range commands {
		if name, _ := parseName(command); name == "exec" || name == "discard" {
			return index + 1
		}
	}
	return len(commands)
}

// addRequestID replaces the first write among the commands of one commit, whose id applies to them all.
func addRequestID(commands []redis.Cmder) {
	writeIndex := -1
	for index, command := range commands {
		name, hasRequestID := parseName(command)
		if hasRequestID {
			return
		}
		if writeIndex < 0 && writeCommands[name] {
			writeIndex = index
		}
	}
	if writeIndex >= 0 {
		write, id := commands[writeIndex], "once@"+strconv.FormatInt(time.Now().UnixMilli(), 10)+":"+rand.Text()
		commands[writeIndex] = &prefixedCommand{write, append([]any{"roam.once", id}, write.Args()...)}
	}
}

// parseName returns the name, in lower case, that follows the prefixes of command.
func parseName(command redis.Cmder) (name string, hasRequestID bool) {
	for arguments := command.Args(); len(arguments) > 0; {
		switch name = formatName(arguments[0]); name {
		case "roam.confirmed":
			arguments = arguments[1:]
		case "roam.once", "roam.fenced":
			arguments, hasRequestID = arguments[min(2, len(arguments)):], hasRequestID || name == "roam.once"
		default:
			return name, hasRequestID
		}
	}
	return "", hasRequestID
}

func formatName(argument any) string {
	if encoded, isBytes := argument.([]byte); isBytes {
		argument = string(encoded)
	}
	name, _ := argument.(string)
	return strings.ToLower(name)
}

// prefixedCommand sends other arguments. The embedded command receives the reply.
type prefixedCommand struct {
	redis.Cmder
	arguments []any
}

func (c *prefixedCommand) Args() []any { return c.arguments }
