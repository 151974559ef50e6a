package resp

import (
	"math"
	"strconv"
	"strings"

	"github.com/roamkv/roamkv/internal/model/record"
)

var queueCommands = []*command{
	{name: "roam.enqueue", arity: 3, flags: isWrite, parse: parseEnqueue, reply: replyNumber},
	{name: "roam.readqueue", arity: -3, parse: parseReadQueue, reply: replyQueue},
	{name: "roam.trimqueue", arity: 3, flags: isWrite, parse: parseTrimQueue, reply: replyNumber},
}

// maxQueueReplyEntries bounds a reply, in which an empty entry takes 20 times its stored size.
const maxQueueReplyEntries = 1024

func parseEnqueue(arguments []string) (record.Operation, error) {
	return record.Enqueue(arguments[0]), nil
}

func parseTrimQueue(arguments []string) (record.Operation, error) {
	sequence, err := parseSequence(arguments[0])
	return record.TrimQueue(sequence), err
}

// parseReadQueue parses: sequence [COUNT count]
func parseReadQueue(arguments []string) (record.Operation, error) {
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

func parseSequence(argument string) (uint64, error) {
	sequence, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return 0, newError("ERR sequence number '%s' is not an unsigned integer", truncateArgument(argument))
	}
	return sequence, nil
}

func replyQueue(w *replyWriter, _ *invocation, result *record.Result) {
	queue := result.Queue()
	w.writeArrayHeader(queue.Len())
	for sequence, value := range queue.All() {
		w.writeArrayHeader(2)
		w.writeInteger(int64(sequence))
		w.writeBulk(value)
	}
}
