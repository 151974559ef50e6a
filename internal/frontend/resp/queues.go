package resp

import (
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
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
	if count = min(count, maxQueueReplyEntries); cursor.HasQueueID() || containsOption(arguments, "WITHCURSORS") {
		return record.ReadQueueWithID(cursor, count), err
	}
	return record.ReadQueue(cursor.Sequence, count), err
}

func containsOption(arguments []string, option string) bool {
	return slices.ContainsFunc(arguments, func(argument string) bool { return strings.EqualFold(argument, option) })
}

// listReplyOptions returns the options of ROAM.READQUEUE that change the form of its reply.
func listReplyOptions(arguments []string) (options []string) {
	for _, option := range [...]string{"WITHCURSORS", "WITHMISSED"} {
		if containsOption(arguments, option) {
			options = append(options, option)
		}
	}
	return options
}

func parseQueueCursor(argument string) (record.Cursor, error) {
	cursor, isValid := record.ParseCursor(argument)
	if !isValid {
		return cursor, newError("ERR '%s' is neither a sequence number nor a queue cursor", truncateArgument(argument))
	}
	return cursor, nil
}

var errCursorRequired = newError("ERR %v: pass a cursor from ROAM.READQUEUE key 0 WITHCURSORS, or use ROAM.FENCED, with a new request id if any", record.ErrCursorRequired)

// isRepeatOnly reports whether the call must not run, although its request id may have results from a run with a token.
func (pending *call) isRepeatOnly() bool {
	return slices.ContainsFunc(pending.invocations, func(parsed invocation) bool { return parsed.isRepeatOnly })
}

// requireQueueCursors makes a command without a token accept and return only cursors (Q3).
// It must not be called for a transaction that acquires a token.
func (c *connection) requireQueueCursors(parsed *invocation, options requestOptions) error {
	kind := parsed.operation.Kind
	if options.token != 0 || parsed.err != nil || kind != record.KindReadQueue && kind != record.KindTrimQueue {
		return nil
	}
	clusterMap := c.server.node.Map()
	switch err := node.CheckCursorWithoutToken(&parsed.operation, clusterMap); {
	case err == nil:
	case !errors.Is(err, record.ErrCursorRequired):
		return err
	case options.requestID == "":
		return errCursorRequired
	default:
		parsed.isRepeatOnly = true
	}
	parsed.prefersCursors = kind == record.KindReadQueue
	// A repeat must match a first run through a node of format 4 (O16). From format 5, every result has the id.
	if parsed.prefersCursors && options.requestID == "" && record.HasQueueIDs(clusterMap.GetFormatVersion()) {
		parsed.operation = parsed.operation.WithQueueID()
	}
	return nil
}

func replyQueue(w *replyWriter, read *invocation, result *record.Result) {
	queue, missedCount, err := read.operation.DecodeQueue(result)
	if err != nil {
		w.writeError(err)
		return
	}
	if containsOption(read.arguments, "WITHMISSED") {
		w.writeArrayHeader(2)
		w.writeInteger(int64(missedCount))
	}
	hasCursors := containsOption(read.arguments, "WITHCURSORS") || read.prefersCursors && read.operation.HasQueueID(result)
	w.writeArrayHeader(queue.Len())
	for sequence, value := range queue.All() {
		if w.writeArrayHeader(2); hasCursors {
			w.writeBulk(queue.GetCursor(sequence).String())
		} else {
			w.writeInteger(int64(sequence))
		}
		w.writeBulk(value)
	}
}
