package resp

import (
	"math"
	"strconv"
	"strings"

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
	sequence, err := parseSequence(arguments[0])
	return record.TrimQueue(sequence), err
}

// parseReadQueue parses: sequence [COUNT count] [WITHMISSED]
func parseReadQueue(arguments []string) (record.Operation, error) {
	if hasWithMissed(arguments) {
		arguments = arguments[:len(arguments)-1]
	}
	sequence, err := parseSequence(arguments[0])
	count := uint64(math.MaxUint64)
	switch {
	case err != nil, len(arguments) == 1:
	case len(arguments) == 3 && strings.EqualFold(arguments[1], "COUNT"):
		count, err = parsePositiveInteger("count", arguments[2])
	default:
		err = errSyntax
	}
	return record.ReadQueue(sequence, min(count, maxQueueReplyEntries)), err
}

func hasWithMissed(arguments []string) bool {
	return len(arguments) > 1 && strings.EqualFold(arguments[len(arguments)-1], "WITHMISSED")
}

func parseSequence(argument string) (uint64, error) {
	sequence, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return 0, newError("ERR sequence number '%s' is not an unsigned integer", truncateArgument(argument))
	}
	return sequence, nil
}

func replyQueue(w *replyWriter, read *invocation, result *record.Result) {
	queue := result.Queue()
	missedCount, err := queue.CheckCursor(uint64(read.operation.Number))
	if err != nil {
		w.writeError(err)
		return
	}
	if hasWithMissed(read.arguments) {
		w.writeArrayHeader(2)
		w.writeInteger(int64(missedCount))
	}
	w.writeArrayHeader(queue.Len())
	for sequence, value := range queue.All() {
		w.writeArrayHeader(2)
		w.writeInteger(int64(sequence))
		w.writeBulk(value)
	}
}
