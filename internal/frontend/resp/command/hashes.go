package command

import (
	"math"
	"strconv"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/record"
)

var hashCommands = []*command{
	{name: "hget", arity: 3, parse: parseGetField, reply: replyOptionalValue},
	{name: "hexists", arity: 3, parse: parseGetField, reply: replyFound},
	{name: "hstrlen", arity: 3, parse: parseGetField, reply: replyValueLength},
	{name: "hlen", arity: 2, parse: parseConstant(record.CountFields()), reply: replyNumber},
	{name: "hmget", arity: -3, parse: parseReadFields, reply: replyHashWith(writeSelectedFields)},
	{name: "hgetall", arity: 2, parse: parseConstant(record.ReadHash()), reply: replyHashWith(writeAllFields)},
	{name: "hkeys", arity: 2, parse: parseConstant(record.ReadFieldNames()), reply: replyHashWith(writeFieldNames)},
	{name: "hvals", arity: 2, parse: parseConstant(record.ReadHash()), reply: replyHashWith(writeFieldValues)},
	{name: "hscan", arity: -3, parse: parseHashScan, reply: replyHashWith(writeHashScan)},
	{name: "hset", arity: -4, flags: isWrite, parse: parseSetFields("hset"), reply: replyNumber},
	{name: "hmset", arity: -4, flags: isWrite, parse: parseSetFields("hmset"), reply: replyOK},
	{name: "hsetnx", arity: 4, flags: isWrite, parse: parseSetAbsentField, reply: replyApplied},
	{name: "hdel", arity: -3, flags: isWrite, parse: parseDeleteFields, reply: replyNumber},
	{name: "hincrby", arity: 4, flags: isWrite, parse: parseIncrementField, reply: replyNumber},
	{name: "hincrbyfloat", arity: 4, flags: isWrite, parse: parseIncrementFieldFloat, reply: replyValue},
}

func parseReadFields(names []string) (record.Operation, error) { return record.ReadFields(names), nil }

func parseGetField(arguments []string) (record.Operation, error) {
	return record.GetField(arguments[0]), nil
}

func replyValueLength(w *codec.Writer, _ *invocation, result *record.Result) {
	w.WriteInteger(int64(len(result.Value)))
}

// replyHashWith returns the reply function of a command that reads a whole hash.
func replyHashWith(write func(w *codec.Writer, hash record.Record, arguments []string)) func(*codec.Writer, *invocation, *record.Result) {
	return func(w *codec.Writer, invoked *invocation, result *record.Result) {
		write(w, result.Record(), invoked.arguments)
	}
}

func writeSelectedFields(w *codec.Writer, hash record.Record, names []string) {
	w.WriteArrayHeader(len(names))
	hash.VisitFields(names, w.WriteOptionalBulk)
}

func writeAllFields(w *codec.Writer, hash record.Record, _ []string) {
	w.WriteMapHeader(hash.FieldCount())
	for name, value := range hash.Fields() {
		w.WriteBulkPair(name, value)
	}
}

func writeFieldNames(w *codec.Writer, hash record.Record, _ []string) {
	w.WriteArrayHeader(hash.FieldCount())
	for name := range hash.Fields() {
		w.WriteBulk(name)
	}
}

func writeFieldValues(w *codec.Writer, hash record.Record, _ []string) {
	w.WriteArrayHeader(hash.FieldCount())
	for _, value := range hash.Fields() {
		w.WriteBulk(value)
	}
}

func parseHashScan(arguments []string) (record.Operation, error) {
	_, err := parseCursor(arguments[0])
	return record.ReadHash(), err
}

// checkHashScan returns the error that writeHashScan has for a hash that exists.
func checkHashScan(arguments []string) error {
	_, err := parseScanOptions(arguments[1:], true)
	return err
}

// writeHashScan returns every matching field at once, as Redis does for a small
// hash. Like Redis, it checks the options only if the hash exists.
func writeHashScan(w *codec.Writer, hash record.Record, arguments []string) {
	options, err := parseScanOptions(arguments[1:], true)
	if err != nil && hash.Exists() {
		w.WriteError(err)
		return
	}
	// The reply may wait for its client, so it keeps only a byte for each field.
	isMatch := make([]bool, 0, hash.FieldCount())
	pattern, elementCount := compileGlob(options.pattern), 0
	for name := range hash.Fields() {
		if isMatch = append(isMatch, pattern.matchText(name)); isMatch[len(isMatch)-1] {
			elementCount++
		}
	}
	if !options.omitsValues {
		elementCount *= 2
	}
	w.WriteArrayHeader(2)
	w.WriteBulk("0")
	w.WriteArrayHeader(elementCount)
	index := 0
	for name, value := range hash.Fields() {
		if isMatch[index] {
			if w.WriteBulk(name); !options.omitsValues {
				w.WriteBulk(value)
			}
		}
		index++
	}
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
		return record.Operation{}, codec.Error("ERR value is NaN or Infinity")
	}
	return record.IncrementFieldFloat(arguments[0], arguments[1]), nil
}
