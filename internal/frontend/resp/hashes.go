package resp

import (
	"maps"
	"math"
	"strconv"

	"github.com/roamkv/roamkv/internal/model/record"
)

var hashCommands = []*command{
	{name: "hget", arity: 3, parse: parseGetField, reply: replyOptionalValue},
	{name: "hexists", arity: 3, parse: parseGetField, reply: replyFound},
	{name: "hstrlen", arity: 3, parse: parseGetField, reply: replyValueLength},
	{name: "hlen", arity: 2, parse: parseConstant(record.CountFields()), reply: replyNumber},
	{name: "hmget", arity: -3, parse: parseRead, reply: replyHashWith(writeSelectedFields)},
	{name: "hgetall", arity: 2, parse: parseRead, reply: replyHashWith(writeAllFields)},
	{name: "hkeys", arity: 2, parse: parseRead, reply: replyHashWith(writeFieldNames)},
	{name: "hvals", arity: 2, parse: parseRead, reply: replyHashWith(writeFieldValues)},
	{name: "hscan", arity: -3, parse: parseHashScan, reply: replyHashWith(writeHashScan)},
	{name: "hset", arity: -4, flags: isWrite, parse: parseSetFields("hset"), reply: replyNumber},
	{name: "hmset", arity: -4, flags: isWrite, parse: parseSetFields("hmset"), reply: replyOK},
	{name: "hsetnx", arity: 4, flags: isWrite, parse: parseSetAbsentField, reply: replyApplied},
	{name: "hdel", arity: -3, flags: isWrite, parse: parseDeleteFields, reply: replyNumber},
	{name: "hincrby", arity: 4, flags: isWrite, parse: parseIncrementField, reply: replyNumber},
	{name: "hincrbyfloat", arity: 4, flags: isWrite, parse: parseIncrementFieldFloat, reply: replyValue},
}

const (
	// HMGET indexes the hash if it names more fields than this.
	maxLinearLookups = 16
	// maxRepeatedBytes is how much the values of an HMGET that repeats names may
	// exceed twice the record.
	maxRepeatedBytes = 64 << 10
)

func parseRead([]string) (record.Operation, error) { return record.Read(), nil }

func parseGetField(arguments []string) (record.Operation, error) {
	return record.GetField(arguments[0]), nil
}

func replyValueLength(w *replyWriter, _ *invocation, result *record.Result) {
	w.writeInteger(int64(len(result.Value)))
}

// replyHashWith returns the reply function of a command that reads a whole hash.
func replyHashWith(write func(w *replyWriter, hash record.Record, arguments []string)) func(*replyWriter, *invocation, *record.Result) {
	return func(w *replyWriter, invoked *invocation, result *record.Result) {
		if result.Record().Type() == record.TypeString {
			w.writeError(errWrongType)
		} else {
			write(w, result.Record(), invoked.arguments)
		}
	}
}

func writeSelectedFields(w *replyWriter, hash record.Record, names []string) {
	var index map[string]string
	if len(names) > maxLinearLookups {
		index = maps.Collect(hash.Fields())
	}
	start, valueBytes := len(w.buffer), 0
	w.writeArrayHeader(len(names))
	for _, name := range names {
		value, found := index[name]
		if index == nil {
			value, found = hash.Field(name)
		}
		if valueBytes += len(value); valueBytes > 2*len(hash)+maxRepeatedBytes {
			w.buffer = w.buffer[:start]
			w.writeError(replyError("ERR repeated field names make the reply too large"))
			return
		}
		w.writeOptionalBulk(value, found)
	}
}

func writeAllFields(w *replyWriter, hash record.Record, _ []string) {
	w.writeMapHeader(hash.FieldCount())
	for name, value := range hash.Fields() {
		w.writeBulkPair(name, value)
	}
}

func writeFieldNames(w *replyWriter, hash record.Record, _ []string) {
	w.writeArrayHeader(hash.FieldCount())
	for name := range hash.Fields() {
		w.writeBulk(name)
	}
}

func writeFieldValues(w *replyWriter, hash record.Record, _ []string) {
	w.writeArrayHeader(hash.FieldCount())
	for _, value := range hash.Fields() {
		w.writeBulk(value)
	}
}

func parseHashScan(arguments []string) (record.Operation, error) {
	_, err := parseCursor(arguments[0])
	return record.Read(), err
}

// writeHashScan returns every matching field at once, as Redis does for a small
// hash. Like Redis, it checks the options only if the hash exists.
func writeHashScan(w *replyWriter, hash record.Record, arguments []string) {
	options, err := parseScanOptions(arguments[1:], true)
	if err != nil && hash.Exists() {
		w.writeError(err)
		return
	}
	var elements []string
	for name, value := range hash.Fields() {
		if matchGlob(options.pattern, name) {
			if elements = append(elements, name); !options.omitsValues {
				elements = append(elements, value)
			}
		}
	}
	writeScanPage(w, 0, elements)
}

func parseSetFields(name string) func([]string) (record.Operation, error) {
	return func(arguments []string) (record.Operation, error) {
		if len(arguments)%2 != 0 {
			return record.Operation{}, newArityError(name)
		}
		return record.SetFields(arguments...), nil
	}
}

func parseSetAbsentField(arguments []string) (record.Operation, error) {
	return record.SetField(arguments[0], arguments[1]).With(record.IfAbsent), nil
}

func parseDeleteFields(arguments []string) (record.Operation, error) {
	return record.DeleteFields(arguments...), nil
}

func parseIncrementField(arguments []string) (record.Operation, error) {
	delta, err := parseInteger(arguments[1])
	return record.IncrementField(arguments[0], delta), err
}

func parseIncrementFieldFloat(arguments []string) (record.Operation, error) {
	if !record.IsFloat(arguments[1]) {
		return record.Operation{}, errNotFloat
	}
	if delta, _ := strconv.ParseFloat(arguments[1], 64); math.IsInf(delta, 0) {
		return record.Operation{}, replyError("ERR value is NaN or Infinity")
	}
	return record.IncrementFieldFloat(arguments[0], arguments[1]), nil
}
