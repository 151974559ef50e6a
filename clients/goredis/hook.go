// Package goredis makes the resends of go-redis safe on roamkv.
//
// go-redis resends a command or a pipeline whose reply is lost or late, so an INCR can be applied twice.
// [RequestIDHook] puts ROAM.ONCE and a request id before each write, and every resend has the same id:
//
//	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:7401"})
//	client.AddHook(goredis.RequestIDHook{})
package goredis

import (
	"cmp"
	"context"
	"crypto/rand"
	"net"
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
//
// If an attempt may have been applied and no later one settles that, the write's error starts with UNKNOWN.
// The hook prevents the resends that an id cannot make safe: those of ROAM.ACQUIRE and ROAM.RELEASE,
// and of a pipeline in which a write follows another command on its key.
//
// An AutoPipeline with FullDuplex sends a command before it runs any hook, so the hook's connections refuse to send its writes.
// They also refuse those of a client that WithTimeout or Conn has returned before AddHook.
type RequestIDHook struct{}

// DialHook implements [redis.Hook].
func (RequestIDHook) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed, err := next(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return guardConnection(dialed), nil
	}
}

// ProcessHook implements [redis.Hook].
func (RequestIDHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		commands := []redis.Cmder{command}
		write := trackWrite(commands)
		err := next(ctx, commands[0])
		if write == nil {
			return err
		}
		// An ERR for a write that was not marshalled is that of the handshake, such as its SELECT.
		if write.name.sendCount.Load() == 0 && (err == nil || isCommandReply(err) && !strings.HasPrefix(err.Error(), "ERR ")) {
			return errUnprotected
		}
		return cmp.Or(write.findUnknownOutcome(err), err)
	}
}

// ProcessPipelineHook implements [redis.Hook].
func (RequestIDHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, commands []redis.Cmder) error {
		type commit struct {
			commands []redis.Cmder
			write    *trackedCommand
		}
		var commits []commit
		sent := slices.Clone(commands) // The caller gets the original slice, and asserts the types of its elements.
		earlier := keySet{keys: map[string]bool{}}
		for start, end := 0, 0; start < len(commands); start = end {
			end = start + measureCommit(commands[start:])
			followsItsKey := earlier.addCommit(commands[start:end])
			if write := trackWrite(sent[start:end]); write != nil {
				// In a resend, the earlier command could run after this write, which would only repeat its reply.
				write.forbidsResend = write.forbidsResend || followsItsKey
				commits = append(commits, commit{commands[start:end], write})
			}
		}
		var firstUnknown error
		err := next(ctx, sent)
		for _, tracked := range commits {
			for _, command := range tracked.commands {
				if unknown := tracked.write.findUnknownOutcome(command.Err()); unknown != nil {
					command.SetErr(unknown)
					firstUnknown = cmp.Or(firstUnknown, unknown)
				}
			}
		}
		return cmp.Or(firstUnknown, err)
	}
}

// measureCommit returns the length of the transaction with which commands starts, or else 1.
func measureCommit(commands []redis.Cmder) int {
	if name, _, _ := parseCommand(commands[0]); name != "multi" {
		return 1
	}
	for index, command := range commands {
		if name, _, _ := parseCommand(command); name == "exec" || name == "discard" {
			return index + 1
		}
	}
	return len(commands)
}

// trackWrite replaces the first write among the commands of one commit, and returns it, or nil if there is none.
// Unless the commit has a request id or accepts none, that write gets one, which applies to all of the commands.
func trackWrite(commands []redis.Cmder) *trackedCommand {
	writeIndex, handleIndex, hasRequestID := -1, -1, false
	for index, command := range commands {
		name, _, hasOwnID := parseCommand(command)
		if hasRequestID = hasRequestID || hasOwnID; writeIndex < 0 && writeCommands[name] {
			writeIndex = index
		} else if name == "roam.acquire" || name == "roam.release" {
			handleIndex = index
		}
	}
	var prefix []any
	switch {
	case writeIndex < 0 && handleIndex < 0:
		return nil
	case writeIndex < 0:
		writeIndex = handleIndex
	case !hasRequestID:
		prefix = []any{"roam.once", "once@" + strconv.FormatInt(time.Now().UnixMilli(), 10) + ":" + rand.Text()}
	}
	write := newTrackedCommand(commands[writeIndex], prefix...)
	commands[writeIndex], write.forbidsResend = write, handleIndex >= 0
	return write
}

// parseCommand returns the name, in lower case, that follows the prefixes of command, and the arguments after it.
func parseCommand(command redis.Cmder) (name string, arguments []any, hasRequestID bool) {
	for arguments = command.Args(); len(arguments) > 0; {
		name, _ = formatArgument(arguments[0])
		switch name = strings.ToLower(name); name {
		case "roam.confirmed":
			arguments = arguments[1:]
		case "roam.once", "roam.fenced":
			arguments, hasRequestID = arguments[min(2, len(arguments)):], hasRequestID || name == "roam.once"
		default:
			return name, arguments[1:], hasRequestID
		}
	}
	return "", nil, hasRequestID
}

func formatArgument(argument any) (text string, isText bool) {
	if encoded, isBytes := argument.([]byte); isBytes {
		argument = string(encoded)
	}
	text, isText = argument.(string)
	return text, isText
}
