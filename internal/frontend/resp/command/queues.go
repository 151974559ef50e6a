package command

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/record"
)

var queueCommands = []*command{
	{name: "roam.enqueue", arity: -3, flags: isWrite, parse: parseEnqueue, reply: replyNumber},
	{name: "roam.readqueue", arity: -3, parse: parseReadQueue, reply: replyQueue},
	{name: "roam.trimqueue", arity: 3, flags: isWrite, parse: parseTrimQueue, reply: replyNumber},
}

// maxQueueReplyEntries bounds a reply, in which an empty entry takes 20 times its stored size.
const maxQueueReplyEntries = 1024

// parseEnqueue parses: value [MAXLEN count] [MAXBYTES size] [DROPOLDEST]
func parseEnqueue(arguments []string) (_ record.Operation, err error) {
	if len(arguments) == 1 {
		return record.Enqueue(arguments[0]), nil
	}
	var maxCount, maxBytes uint64
	var flags record.Flags
	for rest := arguments[1:]; len(rest) > 0 && err == nil; rest = rest[1:] {
		switch option := rest[0]; {
		case strings.EqualFold(option, "DROPOLDEST"):
			flags = record.DropOldest
		case strings.EqualFold(option, "MAXLEN") && len(rest) > 1:
			rest = rest[1:]
			maxCount, err = parsePositiveInteger("MAXLEN", rest[0])
		case strings.EqualFold(option, "MAXBYTES") && len(rest) > 1:
			rest = rest[1:]
			maxBytes, err = parsePositiveInteger("MAXBYTES", rest[0])
		default:
			err = errSyntax
		}
	}
	return record.EnqueueWithLimit(arguments[0], int64(min(maxCount, math.MaxInt64)), int64(min(maxBytes, math.MaxInt64))).With(flags), err
}

func parseTrimQueue(arguments []string) (record.Operation, error) {
	cursor, err := parseQueueCursor(arguments[0])
	return record.TrimQueueThrough(cursor), err
}

// parseReadQueue parses: cursor [COUNT count] [WITHMISSED] [WITHCURSORS]
// WITHCURSORS changes only the fingerprint of a request id (O16), because every reply has cursors.
func parseReadQueue(arguments []string) (record.Operation, error) {
	cursor, err := parseQueueCursor(arguments[0])
	count := uint64(math.MaxUint64)
	for rest := arguments[1:]; len(rest) > 0 && err == nil; rest = rest[1:] {
		switch option := strings.ToUpper(rest[0]); {
		case option == "COUNT" && len(rest) > 1:
			rest = rest[1:]
			count, err = parsePositiveInteger("count", rest[0])
		case option != "WITHMISSED" && option != "WITHCURSORS":
			err = errSyntax
		}
	}
	read := record.ReadQueue(cursor, min(count, maxQueueReplyEntries))
	if containsOption(arguments, "WITHCURSORS") {
		read = read.WithQueueID()
	}
	return read, err
}

func containsOption(arguments []string, option string) bool {
	return slices.ContainsFunc(arguments, func(argument string) bool { return strings.EqualFold(argument, option) })
}

// listReplyOptions returns the options of ROAM.READQUEUE that belong to its label.
func listReplyOptions(arguments []string) (options []string) {
	for _, option := range [...]string{"WITHCURSORS", "WITHMISSED"} {
		if containsOption(arguments, option) {
			options = append(options, option)
		}
	}
	return options
}

func parseQueueCursor(argument string) (record.Cursor, error) {
	cursor, err := record.ParseCursor(argument)
	if err != nil {
		return cursor, fmt.Errorf("%w: pass 0, or a cursor that ROAM.READQUEUE has returned", err)
	}
	return cursor, nil
}

func replyQueue(w *codec.Writer, read *invocation, result *record.Result) {
	queue, missedCount, err := read.operation.DecodeQueue(result)
	if err != nil {
		w.WriteError(err)
		return
	}
	if containsOption(read.arguments, "WITHMISSED") {
		w.WriteArrayHeader(2)
		w.WriteInteger(int64(missedCount))
	}
	w.WriteArrayHeader(queue.Len())
	for sequence, value := range queue.All() {
		w.WriteBulkArray(queue.GetCursor(sequence).String(), value)
	}
}
